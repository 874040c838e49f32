"""BUG-4000: an offset never names two records, whichever region it is brought to."""

import pytest
from confluent_kafka import KafkaError, KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient

from clients import KAFKAJS, SARAMA
from members import commit, committed, new_name, poll_until, send
from wire import EARLIEST, FAR, LATEST, Connection, batch

API_VERSIONS = 18


@pytest.mark.parametrize("prefix", ["", "_merged."])
def test_each_region_refuses_the_others_offsets(cluster, prefix):
    topic = cluster.create_settled_topic()
    east, far = (Connection(cluster.brokers(region)[f"{region}-1"]) for region in ["east", "far"])
    assert far.produce(topic, batch([b"x"] * 10)) == (0, FAR)
    name = prefix + topic
    poll_until(lambda: east.list_offsets(name, LATEST) == [(0, 10)])
    assert [far.list_offsets(name, when) for when in [EARLIEST, LATEST]] == [[(0, FAR)], [(0, FAR + 10)]]
    for broker, own, foreign in (east, 4, FAR + 4), (far, FAR + 4, 4):
        assert broker.fetch(name, {0: own})[0].count == 6
        assert broker.fetch(name, {0: foreign})[0].error == KafkaError.POLICY_VIOLATION
        assert broker.fetch(name, {0: own + 7})[0].error == KafkaError.OFFSET_OUT_OF_RANGE


def test_a_commit_of_another_regions_offset_leaves_the_last_one(cluster):
    topic, group, far = cluster.create_settled_topic(), new_name(), cluster.bootstrap("far")
    send(far, topic, range(10))
    commit(far, group, topic, {0: FAR + 3})
    with pytest.raises(KafkaException, match="POLICY_VIOLATION"):
        commit(far, group, topic, {0: 8})
    assert committed(far, group) == {0: FAR + 3}


def test_offset_0_is_the_beginning_in_every_region(cluster):
    topic, far = cluster.create_settled_topic(), Connection(cluster.brokers("far")["far-1"])
    empty = far.fetch(topic, {0: 0})[0]
    assert (empty.error, empty.high_watermark, empty.count) == (0, FAR, 0)
    assert int.from_bytes(empty.batch[:8]) == FAR - 1, "an empty batch must bring the consumer to the end"
    send(cluster.bootstrap("far"), topic, range(3))
    fetched = far.fetch(topic, {0: 0})[0]
    assert (int.from_bytes(fetched.batch[:8]), fetched.count) == (FAR, 3)


@pytest.mark.parametrize(("region", "first"), [("east", 0), ("far", FAR)])
def test_kafkajs_goes_on_from_a_commit_that_is_out_of_range(cluster, region, first):
    """BUG-4180. It commits -2, for the beginning."""
    topic, group, bootstrap = cluster.create_settled_topic(), new_name(), cluster.bootstrap(region)
    send(bootstrap, topic, range(10))
    commit(bootstrap, group, topic, {0: first + 3})
    admin = AdminClient({"bootstrap.servers": bootstrap})
    [trim] = admin.delete_records([TopicPartition(topic, 0, first + 7)]).values()
    trim.result()
    assert [int(it.value) for it in KAFKAJS.consume(bootstrap, topic, 3, group=group)] == [7, 8, 9]


def test_a_commit_of_offset_0_is_the_beginning_in_every_region(cluster):
    """BUG-4181. sarama takes a commit below the oldest offset to be out of range, and by default goes to the end."""
    topic, group, far = cluster.create_settled_topic(), new_name(), cluster.bootstrap("far")
    send(far, topic, range(3))
    commit(far, group, topic, {0: 0})
    assert committed(far, group) == {0: FAR}
    assert [it.offset for it in SARAMA.consume(far, topic, 3, group=group)] == [FAR, FAR + 1, FAR + 2]


def test_sarama_is_told_that_a_whole_partition_begins_at_0(cluster):
    """BUG-5306. It sends no fetch from below the earliest offset, and by default goes to the end."""
    topic, far = cluster.create_settled_topic(), cluster.bootstrap("far")
    sarama = Connection(cluster.brokers("far")["far-1"])
    sarama.call(API_VERSIONS, 3, b"\0\x07sarama\x021\0")
    assert sarama.list_offsets(topic, EARLIEST) == [(0, FAR)]
    send(far, topic, range(3))
    assert [sarama.list_offsets(topic, when) for when in [EARLIEST, LATEST]] == [[(0, 0)], [(0, FAR + 3)]]
    admin = AdminClient({"bootstrap.servers": far})
    [trim] = admin.delete_records([TopicPartition(topic, 0, FAR + 1)]).values()
    trim.result()
    assert sarama.list_offsets(topic, EARLIEST) == [(0, FAR + 1)]
