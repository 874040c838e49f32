"""What Kafka's tools ask of a cluster on their first day."""

import json
import struct
import subprocess
import time

import pytest
from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, KafkaError, TopicPartition
from confluent_kafka.admin import AdminClient, OffsetSpec

from clients import JAVA, java_tool
from conftest import BINARY
from members import ask_coordinator, committed, new_name, poll_until, send
from wire import FETCH, PATIENCE_S, Connection, batch, one_topic, text

DESCRIBE_ACLS, OFFSET_DELETE = 29, 47
GROUP_ID_NOT_FOUND, GROUP_SUBSCRIBED_TO_TOPIC = 69, 86
pytestmark = pytest.mark.skipif(not BINARY, reason="they ask any broker, and expect Sennit's answers")


@pytest.fixture
def admin(cluster) -> AdminClient:
    return AdminClient({"bootstrap.servers": cluster.bootstrap()})


def tool(cluster, name: str, *words: object) -> str:
    return java_tool(f"org.apache.kafka.tools.{name}", "--bootstrap-server", cluster.bootstrap(), *words)


def test_each_replica_shows_its_partitions_size(cluster) -> None:
    topic, broker = cluster.create_topic(2), Connection(cluster.brokers()["east-1"])
    for partition, count in enumerate([30, 10]):
        assert broker.produce(topic, batch([bytes(1000)] * count), partition)[0] == 0
    printed = tool(cluster, "LogDirsCommand", "--describe", "--topic-list", topic)
    brokers = json.loads(printed[printed.index("{") :])["brokers"]
    sizes = [{it["partition"]: it["size"] // 1000 for it in broker["logDirs"][0]["partitions"]} for broker in brokers]
    assert sizes == [{f"{topic}-0": 30, f"{topic}-1": 10}] * 3


def test_there_are_no_reassignments_and_no_acls(cluster) -> None:
    assert "No partition reassignments found" in tool(cluster, "reassign.ReassignPartitionsCommand", "--list")
    anything = struct.pack(">bhbhhbb", 1, -1, 1, -1, -1, 1, 1)
    answer = Connection(cluster.brokers()["east-1"]).call(DESCRIBE_ACLS, 1, anything)
    assert answer.take("ih")[1] == KafkaError.SECURITY_DISABLED


def test_a_topic_of_many_pages_is_described_whole(cluster) -> None:
    topic = cluster.create_topic(7)
    printed = tool(cluster, "TopicCommand", "--describe", "--topic", topic, "--partition-size-limit-per-response", 3)
    assert [f"Partition: {it}\t" in printed for it in range(8)] == [True] * 7 + [False]


def test_the_latest_timestamp_is_that_of_a_record_that_is_left(cluster, admin, topic) -> None:
    def latest() -> tuple[int, int]:
        [found] = admin.list_offsets({TopicPartition(topic, 0): OffsetSpec.max_timestamp()}).values()
        return found.result().offset, found.result().timestamp

    broker = Connection(cluster.brokers()["east-1"])
    assert latest() == (-1, -1)
    for timestamp in [10, 90, 90, 20, 50, 30]:
        broker.produce(topic, batch([b"v"], timestamp=timestamp))
    assert latest() == (1, 90)
    [trimmed] = admin.delete_records([TopicPartition(topic, 0, 3)]).values()
    trimmed.result()
    assert latest() == (4, 50)
    broker.produce(topic, batch([b"v"], timestamp=60))
    assert latest() == (6, 60)


def test_a_first_fetch_that_asks_for_no_bytes_gets_records_and_the_first_offset(cluster, admin, topic) -> None:
    def fetch(broker: Connection, offset: int) -> tuple[int, bool]:
        asked = one_topic(topic, [struct.pack(">iqqi", 0, offset, -1, 1 << 20)])
        answer = broker.call(FETCH, 5, struct.pack(">iiiib", -1, 60_000, 0, 1 << 20, 0) + asked)
        answer.take("i")
        answer.partitions()
        *_, first, _, length = answer.take("ihqqqii")
        return first, length > 0

    send(cluster.bootstrap(), topic, range(10))
    [trimmed] = admin.delete_records([TopicPartition(topic, 0, 4)]).values()
    trimmed.result()
    broker, began = Connection(cluster.brokers()["east-1"]), time.monotonic()
    assert [fetch(broker, offset)[1] for offset in [5, 10]] == [True, False]
    assert time.monotonic() - began < 60
    poll_until(lambda: fetch(broker, 10)[0] == 4)


def delete_commits(cluster, admin: AdminClient, group: str, topic: str, *partitions: int) -> list[int]:
    """Returns the request's error code, and each partition's."""
    coordinator = ask_coordinator(lambda: admin.describe_consumer_groups([group])[group]).coordinator
    asked = text(group) + one_topic(topic, [struct.pack(">i", it) for it in partitions])
    answer = Connection(f"{coordinator.host}:{coordinator.port}").call(OFFSET_DELETE, 0, asked)
    code, _ = answer.take("hi")
    return [code] if code else [code, *(answer.take("ih")[1] for _ in answer.partitions())]


def test_commits_are_deleted_in_every_region_unless_a_member_subscribes(cluster, admin) -> None:
    topic, group = cluster.create_topic(2), new_name()
    assert delete_commits(cluster, admin, group, topic, 0) == [GROUP_ID_NOT_FOUND]
    places = ConsumerGroupTopicPartitions(group, [TopicPartition(topic, it, 0) for it in range(2)])
    ask_coordinator(lambda: admin.alter_consumer_group_offsets([places])[group])
    member = Consumer({"bootstrap.servers": cluster.bootstrap(), "group.id": group, "enable.auto.commit": False})
    member.subscribe([topic])
    poll_until(lambda: member.poll(0.1) or member.assignment())
    assert delete_commits(cluster, admin, group, topic, 0, 2) == [0, GROUP_SUBSCRIBED_TO_TOPIC, 3]
    [described] = admin.describe_consumer_groups([group])[group].result(PATIENCE_S).members
    assert described.host == "/127.0.0.1"
    member.close()

    tool(cluster, "consumer.group.ConsumerGroupCommand", "--delete-offsets", "--group", group, "--topic", f"{topic}:0")
    assert committed(cluster.bootstrap(), group) == {1: 0}
    poll_until(lambda: list(committed(cluster.bootstrap("far"), group)) == [1])
    ask_coordinator(lambda: admin.alter_consumer_group_offsets([places])[group])
    assert committed(cluster.bootstrap(), group) == {0: 0, 1: 0}


def test_the_new_consumer_protocol_fails_at_once(cluster, topic) -> None:
    consumer = Consumer({"bootstrap.servers": cluster.bootstrap(), "group.id": new_name(), "group.protocol": "consumer"})
    consumer.subscribe([topic])
    assert "ConsumerGroupHeartbeat fatal error" in consumer.poll(20).error().str()
    words = ["--bootstrap-server", cluster.bootstrap(), "--topic", topic, "--command-property", "group.protocol=consumer"]
    command = [*JAVA, "org.apache.kafka.tools.consumer.ConsoleConsumer", *words]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
    assert "does not support the new CONSUMER group protocol" in ended.stdout + ended.stderr
