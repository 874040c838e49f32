"""The guide's settings for MirrorMaker copy a topic and its group from Apache Kafka."""

from pathlib import Path

from confluent_kafka import Producer, TopicPartition
from confluent_kafka.admin import AdminClient, ConfigResource, NewTopic

from clients import CONFLUENT, FRANZ, JAVA, SARAMA, Record, java_tool, require
from members import committed, poll_until, send
from real_kafka import real_kafka
from test_frameworks import THREE_NODES, restart, running

GUIDE = Path(__file__).parents[2] / "docs/KAFKA_MIGRATION.md"
GROUPS_TOOL = "org.apache.kafka.tools.consumer.group.ConsumerGroupCommand"


def orders(numbers):
    return [Record(b"%d" % n if n % 7 else None, b"key %d" % n, [("n", b"\xff")], 1_800_000_000 + n) for n in numbers]


def by_partition(records):
    return [[it for it in records if it.partition == partition] for partition in range(3)]


def test_mirror_maker_copies_records_configs_and_a_groups_place(own_cluster, tmp_path):
    require("java")
    cluster = own_cluster(*THREE_NODES)
    cluster.file.write_text(cluster.file.read_text().replace("bytes = 1048576", "bytes = 4194304"))
    restart(cluster)
    sennit = cluster.bootstrap()
    with real_kafka(tmp_path, JAVA, 1) as brokers:
        kafka = brokers.bootstrap()
        admin = AdminClient({"bootstrap.servers": kafka})
        configs = {"retention.ms": "-1", "retention.bytes": "1000000000", "compression.type": "zstd"}
        admin.create_topics([NewTopic("orders", 3, 1, config=configs)])["orders"].result()
        # So that the two clusters' offsets differ.
        FRANZ.produce(kafka, "orders", orders(range(100)))
        for trim in admin.delete_records([TopicPartition("orders", index, -1) for index in range(3)]).values():
            trim.result()
        # sarama does not place keys as Sennit would.
        SARAMA.produce(kafka, "orders", orders(range(100, 1100)))
        original = CONFLUENT.consume(kafka, "orders", 1000, group="billing")
        ends = {index: len(records) for index, records in enumerate(by_partition(original))}

        # BUG-3077: an empty partition, a sink's group, a large record, and a name that Sennit refuses.
        others = [NewTopic(name, 2, 1, config={"max.message.bytes": "4000000"}) for name in ("refunds", "scans", "2027")]
        for created in admin.create_topics(others).values():
            created.result()
        send(kafka, "2027", range(10), 2)
        send(kafka, "refunds", range(10), 2)
        assert len(CONFLUENT.consume(kafka, "refunds", 10, group="connect-sink")) == 10
        for trim in admin.delete_records([TopicPartition("refunds", 1, -1)]).values():
            trim.result()
        producer = Producer({"bootstrap.servers": kafka, "message.max.bytes": 4_000_000})
        producer.produce("scans", b"x" * 2_000_000)
        assert producer.flush() == 0

        settings = GUIDE.read_text().split("```")[1].removeprefix("properties")
        file = tmp_path / "mirror.properties"
        file.write_text(settings.replace("kafka-1:9092", kafka).replace("east-1:9400", sennit))
        with running("org.apache.kafka.connect.mirror.MirrorMaker", file):
            poll_until(lambda: committed(sennit, "billing") == ends)
            assert by_partition(CONFLUENT.consume(sennit, "orders", 1000)) == by_partition(original)
            poll_until(lambda: committed(sennit, "connect-sink") == {0: 5})
            command = GUIDE.read_text().split("```")[3].replace("billing", "connect-sink").replace("orders", "refunds")
            java_tool(GROUPS_TOOL, *command.replace("east-1:9400", sennit).split()[2:])
            assert committed(sennit, "connect-sink") == {0: 5, 1: 0}
            poll_until(lambda: [len(entry["data"]) for entry in cluster.read("scans")] == [2_000_000])
            SARAMA.produce(kafka, "orders", orders(range(1100, 1200)))
            resumed = CONFLUENT.consume(sennit, "orders", 100, group="billing")
    assert sorted(resumed, key=lambda it: it.timestamp) == orders(range(1100, 1200))
    admin, topic = AdminClient({"bootstrap.servers": sennit}), ConfigResource("topic", "orders")
    assert admin.describe_configs([topic])[topic].result()["retention.ms"].value == "-1"
