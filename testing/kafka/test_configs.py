"""A topic's configs are described as they are in force, and those that limit its records are enforced."""

import struct
import subprocess
import time
import tomllib

import pytest
from confluent_kafka import TIMESTAMP_LOG_APPEND_TIME, Consumer, KafkaError, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource, NewTopic

from conftest import BINARY
from members import new_name, poll_until
from wire import PATIENCE_S, PRODUCE, Connection, batch, one_topic, text

CREATE_TOPICS = 19
pytestmark = pytest.mark.skipif(not BINARY, reason="they ask any broker, and expect Sennit's defaults")


@pytest.fixture
def admin(cluster) -> AdminClient:
    return AdminClient({"bootstrap.servers": cluster.bootstrap()})


def create(admin: AdminClient, configs: dict[str, str]) -> str:
    name = new_name()
    admin.create_topics([NewTopic(name, 1, config=configs)])[name].result()
    return name


def described(admin: AdminClient, topic: str) -> dict[str, ConfigEntry]:
    [configs] = admin.describe_configs([ConfigResource("topic", topic)]).values()
    return configs.result()


def alter(admin: AdminClient, topic: str, *changes: tuple[str, AlterConfigOpType, str]) -> None:
    entries = [ConfigEntry(name, value, incremental_operation=operation) for name, operation, value in changes]
    [altered] = admin.incremental_alter_configs([ConfigResource("topic", topic, incremental_configs=entries)]).values()
    altered.result()


def test_a_topic_has_the_clusters_partitions_and_the_regions_retention(own_cluster) -> None:
    cluster = own_cluster("--regions", "east", "--nodes", "1", "--retain-age", "1d", "--kafka-partitions", "5")
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap()})
    admin.create_topics([NewTopic("asked-for")])["asked-for"].result()
    assert len(admin.list_topics("asked-for").topics["asked-for"].partitions) == 5
    configs = described(admin, "asked-for")
    assert (configs["retention.ms"].value, configs["retention.ms"].is_default) == ("86400000", True)
    copy = create(admin, {name: it.value for name, it in configs.items()})
    assert not any(it.is_default for it in described(admin, copy).values())


def test_init_writes_the_settings_of_topics_that_are_created_on_first_use(tmp_path) -> None:
    flags = ["--dir", tmp_path, "--kafka-creates-topics", "--kafka-partitions", "6"]
    subprocess.run([BINARY, "init", "east=127.0.0.1", *flags], check=True, capture_output=True)
    assert tomllib.loads((tmp_path / "cluster.toml").read_text())["kafka"] == {"creates_topics": True, "partitions": 6}


def test_every_broker_enforces_a_new_limit_on_batches_but_still_knows_a_retry(cluster, admin) -> None:
    # A broker remembers a topic only once it is settled (BUG-4681).
    topic, brokers = cluster.create_settled_topic(), [Connection(it) for it in cluster.brokers().values()]
    large = batch([bytes(600)] * 2, brokers[0].new_producer(), 0)
    assert [broker.produce(topic, large) for broker in brokers] == [(0, 0)] * 3
    alter(admin, topic, ("max.message.bytes", AlterConfigOpType.SET, "1000"))
    for broker in brokers:
        assert broker.produce(topic, batch([bytes(600)] * 2)) == (KafkaError.MSG_SIZE_TOO_LARGE, -1)
        assert broker.produce(topic, large) == (0, 0)
    assert brokers[0].produce(topic, batch([bytes(600)])) == (0, 2)


def test_a_broker_that_has_been_idle_goes_by_new_configs_but_still_knows_a_retry(cluster, admin) -> None:
    """BUG-5311 and 5312."""
    topic, brokers = cluster.create_settled_topic(), [Connection(it) for it in cluster.brokers().values()]
    producer = brokers[0].new_producer()
    stored = batch([b"v"], producer, 0)
    assert [broker.produce(topic, stored) for broker in brokers] == [(0, 0)] * 3
    for config, value, code in (
        ("cleanup.policy", "compact", KafkaError.INVALID_RECORD),
        ("message.timestamp.before.max.ms", "60000", KafkaError.INVALID_TIMESTAMP),
    ):
        alter(admin, topic, (config, AlterConfigOpType.SET, value))
        new = batch([b"w"], producer, 1, key=None if value == "compact" else b"")
        for broker in brokers:
            assert (broker.produce(topic, new), broker.produce(topic, stored)) == ((code, -1), (0, 0))


@pytest.mark.parametrize("policy", ["compact", "compact,delete"])
def test_a_compacted_topic_refuses_a_record_with_no_key(cluster, admin, policy: str) -> None:
    topic, broker = create(admin, {"cleanup.policy": policy}), Connection(cluster.brokers()["east-1"])
    assert broker.produce(topic, batch([b"v"])) == (KafkaError.INVALID_RECORD, -1)
    assert broker.produce(topic, batch([b"v"], key=b"")) == (0, 0)


def test_a_producer_is_told_which_records_of_its_batch_have_no_key(cluster, admin) -> None:
    topic, errors = create(admin, {"cleanup.policy": "compact"}), []
    producer = Producer({"bootstrap.servers": cluster.bootstrap(), "linger.ms": 5000})
    producer.list_topics(topic)
    for key in "ann", None, "bob", None:
        producer.produce(topic, b"v", key, partition=0, on_delivery=lambda error, _: errors.append(error.code()))
    assert producer.flush(PATIENCE_S) == 0
    assert [it == KafkaError.INVALID_RECORD for it in errors] == [False, True, False, True]


def test_a_timestamp_must_be_as_near_as_its_topic_asks(cluster, admin) -> None:
    topic = create(admin, {"message.timestamp.before.max.ms": "600000", "message.timestamp.after.max.ms": "60000"})
    broker, now_ms = Connection(cluster.brokers()["east-1"]), int(time.time() * 1000)
    codes = [broker.produce(topic, batch([b"v"], timestamp=now_ms + it * 1000))[0] for it in [-700, -300, 30, 300]]
    assert codes == [KafkaError.INVALID_TIMESTAMP, 0, 0, KafkaError.INVALID_TIMESTAMP]


def test_records_can_have_the_logs_time(cluster, admin) -> None:
    topic, broker = create(admin, {"message.timestamp.type": "LogAppendTime"}), Connection(cluster.brokers()["east-1"])
    for _ in range(2):
        assert broker.produce(topic, batch([b"a", b"b"], timestamp=1))[0] == 0
        time.sleep(0.2)
    consumer = Consumer({"bootstrap.servers": cluster.bootstrap(), "group.id": "unused"})
    consumer.assign([TopicPartition(topic, 0, 0)])
    kinds, times = zip(*(it.timestamp() for it in consumer.consume(4, PATIENCE_S)), strict=True)
    assert kinds == (TIMESTAMP_LOG_APPEND_TIME,) * 4
    assert time.time() * 1000 - 60_000 < times[1] < times[2]
    assert broker.list_offsets(topic, times[2]) == [(0, 2)]


@pytest.mark.filterwarnings("ignore:alter_configs has been deprecated")
def test_the_older_request_replaces_all_of_a_topics_configs(cluster, admin) -> None:
    topic = create(admin, {"retention.ms": "3600000", "segment.ms": "60000"})
    [altered] = admin.alter_configs([ConfigResource("topic", topic, set_config={"compression.type": "lz4"})]).values()
    altered.result()
    assert {name: it.value for name, it in described(admin, topic).items() if not it.is_default} == {"compression.type": "lz4"}
    assert "1h" not in cluster.run("topic", "describe", topic, "--json")


def test_a_request_that_contradicts_itself_changes_nothing(cluster, admin, topic) -> None:
    broker, name = Connection(cluster.brokers()["east-1"]), new_name()
    twice = b"".join(text(name) + struct.pack(">ihii", partitions, 1, 0, 0) for partitions in (1, 12))
    answer = broker.call(CREATE_TOPICS, 2, struct.pack(">i", 2) + twice + struct.pack(">ib", 10_000, 0))
    assert answer.take(f"iih{len(name)}sh")[-1] == KafkaError.INVALID_REQUEST
    poll_until(lambda: topic in admin.list_topics().topics)
    assert name not in admin.list_topics().topics
    with pytest.raises(KafkaException, match="not a list"):
        alter(admin, topic, ("segment.ms", AlterConfigOpType.APPEND, "1"))
    records = batch([b"v"])
    broker.send(PRODUCE, 3, struct.pack(">hhi", -1, 2, 1000) + one_topic(topic, [struct.pack(">ii", 0, len(records)) + records]))
    assert broker.finish_produce() == (KafkaError.INVALID_REQUIRED_ACKS, -1)
