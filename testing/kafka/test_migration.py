"""The guide's settings for MirrorMaker copy a topic and its group from Apache Kafka."""

from pathlib import Path

from confluent_kafka import TopicPartition
from confluent_kafka.admin import AdminClient, ConfigResource, NewTopic

from clients import CONFLUENT, FRANZ, JAVA, SARAMA, Record, require
from members import committed, poll_until
from real_kafka import real_kafka
from test_frameworks import THREE_NODES, running

GUIDE = Path(__file__).parents[2] / "docs/KAFKA_MIGRATION.md"


def orders(numbers):
    return [Record(b"%d" % n if n % 7 else None, b"key %d" % n, [("n", b"\xff")], 1_800_000_000 + n) for n in numbers]


def by_partition(records):
    return [[it for it in records if it.partition == partition] for partition in range(3)]


def test_mirror_maker_copies_records_configs_and_a_groups_place(own_cluster, tmp_path):
    require("java")
    sennit = own_cluster(*THREE_NODES).bootstrap()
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

        settings = GUIDE.read_text().split("```")[1].removeprefix("properties")
        file = tmp_path / "mirror.properties"
        file.write_text(settings.replace("kafka-1:9092", kafka).replace("east-1:9400", sennit))
        with running("org.apache.kafka.connect.mirror.MirrorMaker", file):
            poll_until(lambda: committed(sennit, "billing") == ends)
            assert by_partition(CONFLUENT.consume(sennit, "orders", 1000)) == by_partition(original)
            SARAMA.produce(kafka, "orders", orders(range(1100, 1200)))
            resumed = CONFLUENT.consume(sennit, "orders", 100, group="billing")
    assert sorted(resumed, key=lambda it: it.timestamp) == orders(range(1100, 1200))
    admin, topic = AdminClient({"bootstrap.servers": sennit}), ConfigResource("topic", "orders")
    assert admin.describe_configs([topic])[topic].result()["retention.ms"].value == "-1"
