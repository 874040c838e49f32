"""Topics are created, configured and trimmed, and what cannot be honoured is refused with the reason."""

import json
import time
from subprocess import CalledProcessError

import pytest
from confluent_kafka import ConsumerGroupTopicPartitions, KafkaError, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, ConfigResource, NewPartitions, NewTopic

from clients import CONFLUENT, PATIENCE_S, Record, java_tool
from conftest import BINARY
from members import ask_coordinator, committed, new_name, poll_until, send
from wire import METADATA, Connection, batch, text

# The first offset of a name's second topic.
SECOND_BASE = 1 << 43


@pytest.fixture
def admin(cluster):
    return AdminClient({"bootstrap.servers": cluster.bootstrap()})


def outcome(futures):
    [future] = futures.values()
    return future.result()


def test_kafkas_tools_create_configure_and_describe_a_topic(cluster):
    topic = new_name()

    def tool(name, *words):
        return java_tool(f"org.apache.kafka.tools.{name}", "--bootstrap-server", cluster.bootstrap(), *words)

    def retention():
        return json.loads(cluster.run("topic", "describe", topic, "--json"))["retain"]

    tool("TopicCommand", "--create", "--topic", topic, "--partitions", 3, "--config", "retention.ms=86400000")
    assert retention() == "1d"
    tool("ConfigCommand", "--alter", "--topic", topic, "--add-config", "cleanup.policy=compact")
    assert retention() == "forever"
    cluster.run("topic", "set-retention", topic, "1h")
    described = tool("TopicCommand", "--describe", "--topic", topic)
    for fact in "PartitionCount: 3", "cleanup.policy=compact,delete", "retention.ms=3600000":
        assert fact in described


def test_deleting_records_keeps_the_offsets_of_the_rest(cluster, admin, topic):
    send(cluster.bootstrap(), topic, range(10))
    assert outcome(admin.delete_records([TopicPartition(topic, 0, 7)])).low_watermark == 7
    with pytest.raises(KafkaException, match="OFFSET_OUT_OF_RANGE"):
        outcome(admin.delete_records([TopicPartition(topic, 0, 11)]))
    assert [record.offset for record in CONFLUENT.consume(cluster.bootstrap(), topic, 3)] == [7, 8, 9]


@pytest.mark.parametrize(("policy", "left"), [("compact", 10), ("compact,delete", 3)])
def test_records_are_deleted_only_if_the_topics_policy_has_delete(cluster, admin, policy, left):
    """BUG-4041."""
    topic = new_name()
    outcome(admin.create_topics([NewTopic(topic, 1, config={"cleanup.policy": policy})]))
    places = CONFLUENT.produce(cluster.bootstrap(), topic, [Record(b"v", b"key-%d" % n) for n in range(10)])
    [purge] = admin.delete_records([TopicPartition(topic, *places[7])]).values()
    error = purge.exception() and purge.exception().args[0].code()
    assert error == (KafkaError.POLICY_VIOLATION if policy == "compact" else None)
    assert len(CONFLUENT.consume(cluster.bootstrap(), topic, left)) == left


def test_no_task_panics_when_a_tailed_topic_is_deleted(own_cluster):
    cluster = own_cluster("--regions", "east", "--nodes", "1", "--lanes", "2")
    topic, broker = cluster.create_topic(1), Connection(cluster.brokers()["east-1"])
    assert broker.produce(topic, batch([b"x"])) == (0, 0)
    assert broker.fetch(topic, {0: 0})[0].count == 1
    cluster.run("topic", "delete", topic, "--yes")
    time.sleep(2)  # The broker's reader fails meanwhile.
    assert broker.fetch(topic, {0: 1})[0].error == KafkaError.UNKNOWN_TOPIC_OR_PART
    assert cluster.panics() == []


def test_a_deleted_topic_takes_its_records_and_commits_with_it(cluster, admin, topic):
    bootstrap, group = cluster.bootstrap(), new_name()
    send(bootstrap, topic, range(10))
    CONFLUENT.consume(bootstrap, topic, 10, group=group)
    assert committed(bootstrap, group) == {0: 10}
    java_tool("org.apache.kafka.tools.TopicCommand", "--bootstrap-server", bootstrap, "--delete", "--topic", topic)
    poll_until(lambda: topic not in admin.list_topics().topics and committed(bootstrap, group) == {})
    with pytest.raises(KafkaException, match="UNKNOWN_TOPIC"):
        outcome(admin.delete_topics([topic]))

    poll_until(lambda: not admin.create_topics([NewTopic(topic, 1)])[topic].exception())
    send(bootstrap, topic, range(10, 30))
    consumed = CONFLUENT.consume(bootstrap, topic, 20, group=group)
    assert [(it.offset, int(it.value)) for it in consumed] == list(enumerate(range(10, 30), SECOND_BASE))


def test_no_offset_or_sequence_carries_over_to_a_new_topic_of_the_same_name(cluster, admin, topic):
    broker = Connection(cluster.brokers()["east-1"])
    first = batch([b"x"] * 3, broker.new_producer(), 0)
    assert broker.produce(topic, first) == (0, 0)
    assert broker.fetch(topic, {0: 0})[0].count == 3
    outcome(admin.delete_topics([topic]))
    poll_until(lambda: broker.fetch(topic, {0: 3})[0].error == KafkaError.UNKNOWN_TOPIC_OR_PART)

    outcome(admin.create_topics([NewTopic(topic, 1)]))
    send(cluster.bootstrap(), topic, range(5))
    assert broker.produce(topic, first) == (0, SECOND_BASE + 5)
    assert broker.fetch(topic, {0: 3})[0].error == KafkaError.OFFSET_OUT_OF_RANGE


def test_a_running_producer_goes_on_in_a_new_topic_of_the_same_name(cluster, admin, topic):
    producer, errors = Producer({"bootstrap.servers": cluster.bootstrap(), "enable.idempotence": True}), []

    def produce(value):
        producer.produce(topic, value, partition=0, on_delivery=lambda error, _: errors.append(error))
        producer.flush(PATIENCE_S)

    produce(b"1")
    outcome(admin.delete_topics([topic]))
    poll_until(lambda: not admin.create_topics([NewTopic(topic, 1)])[topic].exception())
    produce(b"2")
    assert errors == [None, None]
    assert [int(it.value) for it in CONFLUENT.consume(cluster.bootstrap(), topic, 1, group=new_name())] == [2]


@pytest.mark.parametrize("sequence", [0, 70])
def test_no_batch_overtakes_a_refused_one_in_a_new_topic_of_the_same_name(cluster, admin, topic, sequence):
    outcome(admin.delete_topics([topic]))
    poll_until(lambda: not admin.create_topics([NewTopic(topic, 1)])[topic].exception())
    broker = Connection(cluster.brokers()["east-1"])
    poll_until(lambda: broker.produce(topic, batch([b"x"])) == (0, SECOND_BASE))
    producer = broker.new_producer()
    first, second = batch([b"first"], producer, sequence), batch([b"second"], producer, sequence + 1)
    answers = [broker.produce(topic, it) for it in [first.replace(b"first", b"burst"), second, first, second]]
    refusals = [(KafkaError.INVALID_MSG, -1), (KafkaError.NOT_ENOUGH_REPLICAS, -1)]
    assert answers == [*refusals, (0, SECOND_BASE + 1), (0, SECOND_BASE + 2)]


def test_a_consumer_that_missed_the_deletion_skips_nothing(cluster, admin, topic):
    bootstrap, group = cluster.bootstrap(), new_name()
    send(bootstrap, topic, range(3))
    beyond = ConsumerGroupTopicPartitions(group, [TopicPartition(topic, 0, 7)])
    ask_coordinator(lambda: admin.alter_consumer_group_offsets([beyond])[group])
    assert committed(bootstrap, group) == {0: 7}
    outcome(admin.delete_topics([topic]))
    outcome(admin.create_topics([NewTopic(topic, 1)]))
    send(bootstrap, topic, range(10))

    assert [int(it.value) for it in CONFLUENT.consume(bootstrap, topic, 10, group=group)] == list(range(10))
    assert committed(bootstrap, group) == {0: SECOND_BASE + 10}
    broker = Connection(cluster.brokers()["east-1"])
    poll_until(lambda: broker.list_offsets(f"_merged.{topic}", -1)[0][0] == 0)
    for name in topic, f"_merged.{topic}":
        assert broker.fetch(name, {0: 3})[0].error == KafkaError.OFFSET_OUT_OF_RANGE
        assert [broker.list_offsets(name, time)[0][1] - SECOND_BASE for time in (-2, 0, -1)] == [0, 0, 10]
        fetched = broker.fetch(name, {0: SECOND_BASE + 3})[0]
        assert (fetched.count, fetched.high_watermark) == (7, SECOND_BASE + 10)
    assert outcome(admin.delete_records([TopicPartition(topic, 0, SECOND_BASE + 4)])).low_watermark == SECOND_BASE + 4


def test_what_is_not_supported_says_so(cluster, admin, topic):
    name = new_name()
    for futures, reason in [
        (admin.create_topics([NewTopic(topic, 1)]), "TOPIC_ALREADY_EXISTS"),
        (admin.create_topics([NewTopic(name, 1, 4)]), "keeps 3 replicas"),
        (admin.create_topics([NewTopic(name, 1025)]), "INVALID_PARTITIONS"),
        (admin.create_topics([NewTopic(name, 1, config={"retention.bytes": "9"})]), "only a whole region"),
        (admin.create_topics([NewTopic(name, 1, config={"min.insync.replicas": "3"})]), "once 2 replicas"),
        (admin.create_partitions([NewPartitions(topic, 1025)]), "INVALID_PARTITIONS"),
    ]:
        with pytest.raises(KafkaException, match=reason):
            outcome(futures)
    outcome(admin.create_topics([NewTopic(name, 1)], validate_only=True))
    assert name not in admin.list_topics().topics
    with pytest.raises(KafkaException, match="does not support Kafka's transactions"):
        Producer({"bootstrap.servers": cluster.bootstrap(), "transactional.id": name}).init_transactions()


def test_a_lax_topic_takes_one_more_partition(cluster, admin):
    """BUG-3330."""
    name = new_name()
    outcome(admin.create_topics([NewTopic(name, 3)]))
    outcome(admin.create_partitions([NewPartitions(name, 4)]))
    producer, placed = Producer({"bootstrap.servers": cluster.bootstrap()}), set()
    poll_until(lambda: len(producer.list_topics(name).topics[name].partitions) == 4)
    for n in range(40):
        producer.produce(name, b"v", b"key-%d" % n, on_delivery=lambda error, it: placed.add(-1 if error else it.partition()))
    producer.flush(PATIENCE_S)
    assert placed == {0, 1, 2, 3}


def test_only_one_of_two_racing_creations_succeeds(cluster, admin):
    """BUG-3329."""
    rival = AdminClient({"bootstrap.servers": cluster.bootstrap()})
    for name in [new_name() for _ in range(10)]:
        short = admin.create_topics([NewTopic(name, 1, config={"retention.ms": "2000"})])[name]
        plain = rival.create_topics([NewTopic(name, 1)])[name]
        assert [it.exception().args[0].code() for it in [short, plain] if it.exception()] == [KafkaError.TOPIC_ALREADY_EXISTS]


def test_a_dead_node_shows_as_a_replica_that_is_out_of_sync(own_cluster):
    """BUG-3326."""
    cluster = own_cluster("--regions", "east", "--nodes", "3", "--lanes", "1")
    topic = cluster.create_topic()
    admin = AdminClient({"bootstrap.servers": cluster.brokers()["east-1"]})
    [configs] = admin.describe_configs([ConfigResource("topic", topic)]).values()
    assert configs.result()["min.insync.replicas"].value == "2"
    cluster.run("fault", "kill", "east-3")

    def counts():
        """Of the only partition's replicas, and of those in sync."""
        answer = Connection(cluster.brokers()["east-1"]).call(METADATA, 1, (1).to_bytes(4) + text(topic))
        answer.seek(answer.getvalue().index(topic.encode()) + len(topic))
        replicas = answer.take("?ihiii")[-1]
        return replicas, answer.take(f"{replicas + 1}i")[-1]

    poll_until(lambda: counts()[1] == 2)
    assert counts()[0] == 3


def test_partitions_are_added(admin):
    name = new_name()
    outcome(admin.create_topics([NewTopic(name, 2)]))
    outcome(admin.create_partitions([NewPartitions(name, 4)], validate_only=True))
    outcome(admin.create_partitions([NewPartitions(name, 6)]))
    with pytest.raises(KafkaException, match="INVALID_PARTITIONS"):
        outcome(admin.create_partitions([NewPartitions(name, 6)]))
    # Kafka's brokers hear of a change a moment after it is acknowledged.
    poll_until(lambda: BINARY or len(admin.list_topics(name).topics[name].partitions) == 6)
    assert len(admin.list_topics(name).topics[name].partitions) == 6


def test_a_topic_that_dev_creates_on_first_use_is_lax(cluster):
    """BUG-3544. Only a lax topic refuses a read by key."""
    topic = new_name()
    Producer({"bootstrap.servers": cluster.bootstrap()}).list_topics(topic, PATIENCE_S)
    assert cluster.read(topic) == []
    with pytest.raises(CalledProcessError):
        cluster.run("read", "--topic", topic, "--key", "ann")
