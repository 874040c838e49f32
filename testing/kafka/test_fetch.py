"""Where a consumer starts, and that no partition keeps it from another."""

import itertools
import json
import os
import re
import signal
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from confluent_kafka import Consumer, KafkaError, Producer, TopicPartition
from confluent_kafka.admin import AdminClient

from clients import CONFLUENT, FRANZ, PATIENCE_S, SARAMA, Record
from wire import EARLIEST, LATEST, METADATA, Connection, batch, one_topic


def test_offsets_survive_a_trim(cluster, topic, tmp_path):
    broker, bookmark = Connection(cluster.brokers()["east-1"]), tmp_path / "bookmark"
    assert broker.produce(topic, batch([b"old"] * 5)) == (0, 0)
    cluster.read(topic, "--bookmark", bookmark)
    assert broker.produce(topic, batch([b"a", b"b"])) == (0, 5)
    cluster.run("trim", "--topic", topic, "--before", bookmark)
    assert broker.produce(topic, batch([b"c"])) == (0, 7)

    assert [broker.list_offsets(topic, when) for when in [EARLIEST, 0, LATEST]] == [[(0, 5)], [(0, 5)], [(0, 8)]]
    for offset in [-3, 4, 9]:
        assert broker.fetch(topic, {0: offset})[0].error == KafkaError.OFFSET_OUT_OF_RANGE
    consumed = FRANZ.consume(cluster.bootstrap(), topic, 3)
    assert [(it.offset, it.value) for it in consumed] == [(5, b"a"), (6, b"b"), (7, b"c")]


def test_records_that_were_read_ahead_are_not_sent_once_they_are_trimmed(cluster, topic):
    """BUG-3084 and 5312."""
    broker, admin = Connection(cluster.brokers()["east-1"]), AdminClient({"bootstrap.servers": cluster.bootstrap()})
    broker.produce(topic, batch([b"x" * 10_000] * 20))
    assert broker.fetch(topic, {0: 0}, max_bytes=1)[0].count == 1
    assert [it.result().low_watermark for it in admin.delete_records([TopicPartition(topic, 0, 10)]).values()] == [10]
    fetched = [broker.fetch(topic, {0: 1})[0] for _ in range(2)]
    assert [it.count for it in fetched] == [0, 0] and fetched[1].error == KafkaError.OFFSET_OUT_OF_RANGE


def test_no_time_is_out_of_range_while_trims_overtake_its_search(cluster, topic):
    """BUG-3082."""
    broker, admin = Connection(cluster.brokers()["east-1"]), AdminClient({"bootstrap.servers": cluster.bootstrap()})
    broker.produce(topic, batch([b"x"] * 50))

    def trim():
        for offset in range(50):
            for result in admin.delete_records([TopicPartition(topic, 0, offset)]).values():
                result.result()

    with ThreadPoolExecutor() as threads:
        trims = threads.submit(trim)
        while not trims.done():
            [(error, offset)] = broker.list_offsets(topic, 0)
            assert offset >= 0 or error == KafkaError.NOT_LEADER_FOR_PARTITION
        trims.result()
    assert broker.list_offsets(topic, 0) == [(0, 49)]


def test_an_odd_timestamp_leaves_its_neighbours_alone(cluster, topic):
    """BUG-3083."""
    ordinary = Record(b"x", timestamp=1_800_000_000_000)
    for record in Record(b"x", timestamp=1000 * ordinary.timestamp), ordinary:
        CONFLUENT.produce(cluster.bootstrap(), topic, [record])
    assert SARAMA.consume(cluster.bootstrap(), topic, 2)[1] == ordinary


def test_an_isolated_broker_turns_its_clients_away(own_cluster):
    """BUG-3079."""
    cluster = own_cluster("--regions", "east", "--nodes", "3", "--lanes", "2")
    topic, (fetcher, asker) = cluster.create_topic(), (Connection(cluster.brokers()["east-1"]) for _ in range(2))
    only_topic = one_topic(topic, [])[:-4]
    fetcher.produce(topic, batch([b"x"]))
    assert fetcher.fetch(topic, {0: 0})[0].count == 1
    asker.call(METADATA, 1, only_topic)
    cluster.run("fault", "isolate", "east-1")
    time.sleep(1.5)
    asker.send(METADATA, 1, only_topic)
    with pytest.raises((struct.error, ConnectionError)):
        fetcher.fetch(topic, {0: 1})
    assert asker.is_closed_unanswered()


def test_a_time_finds_its_record_in_copied_history(cluster, topic):
    """BUG-4042."""
    broker, first_ms, hour_ms = Connection(cluster.brokers()["east-1"]), 1_700_000_000_000, 3_600_000
    offsets = [broker.produce(topic, batch([b"old"] * 2, timestamp=first_ms + it * hour_ms))[1] for it in range(6)]
    found = [broker.list_offsets(topic, first_ms + it * hour_ms - 1) for it in range(7)]
    assert found == [[(0, offset)] for offset in [*offsets, -1]]


def test_a_time_finds_the_first_native_entry_that_was_logged_since(cluster, topic):
    broker = Connection(cluster.brokers()["east-1"])
    cluster.run("append", "--topic", topic, stdin="before\n" * 3)
    time.sleep(0.1)
    between = int(time.time() * 1000)
    time.sleep(0.1)
    cluster.run("append", "--topic", topic, "after")
    found = [broker.list_offsets(topic, when) for when in [0, between, between + 3_600_000, 2**63 - 1]]
    assert found == [[(0, 0)], [(0, 3)], [(0, -1)], [(0, -1)]]


@pytest.mark.parametrize("later", [5, 1500])
def test_a_time_finds_a_record_that_its_producer_dated_ahead(cluster, topic, later):
    broker, ahead = Connection(cluster.brokers()["east-1"]), int(time.time() + 1800) * 1000
    broker.produce(topic, batch([b"before"] * 3))
    CONFLUENT.produce(cluster.bootstrap(), topic, [Record(b"ahead", timestamp=ahead)])
    broker.produce(topic, batch([b"after"] * later))
    assert [broker.list_offsets(topic, when) for when in (ahead, ahead + 1)] == [[(0, 3)], [(0, -1)]]


def test_times_are_found_in_any_order_among_records_of_any_date_as_their_partition_grows_and_is_trimmed(cluster, topic):
    """BUG-3159."""
    broker, ahead = Connection(cluster.brokers()["east-1"]), int(time.time() + 1800) * 1000
    admin, times = AdminClient({"bootstrap.servers": cluster.bootstrap()}), []

    def check(oldest):
        for when in [4, 10, 8, 0, 9, 6, 2]:
            due = next((offset for offset, it in enumerate(times) if it >= when and offset >= oldest), -1)
            assert broker.list_offsets(topic, ahead + when) == [(0, due)]

    for more in [1, 0, 7, 0, 0, 3, 0, 0, 0, 6, 0], [0, 9, 2]:
        CONFLUENT.produce(cluster.bootstrap(), topic, [Record(bytes(600_000), timestamp=ahead + it) for it in more])
        times += more
        check(0)
    assert [it.result().low_watermark for it in admin.delete_records([TopicPartition(topic, 0, 3)]).values()] == [3]
    check(3)


def test_partitions_take_turns_when_an_answer_has_room_for_only_one(cluster):
    topic, broker = cluster.create_topic(3), Connection(cluster.brokers()["east-1"])
    offsets = dict.fromkeys(range(3), 0)
    for partition in offsets:
        broker.produce(topic, batch([b"x" * 10_000] * 20), partition)
        offsets[partition] += broker.fetch(topic, {partition: 0}, max_bytes=100)[partition].count
    for _ in range(9):
        for partition, fetched in broker.fetch(topic, offsets, max_bytes=100).items():
            assert fetched.high_watermark == 20
            offsets[partition] += fetched.count
    assert offsets == {0: 4, 1: 4, 2: 4}


def test_one_consumer_reads_thousands_of_partitions(cluster):
    topics = [cluster.create_topic(1024) for _ in range(3)]
    partitions = [(topic, index) for topic in topics for index in range(1024)]
    settings = {"bootstrap.servers": cluster.bootstrap()}
    producer, consumer = Producer(settings), Consumer(settings | {"group.id": "unused", "enable.auto.commit": False})
    consumer.assign([TopicPartition(*partition, 0) for partition in partitions])
    for offset in range(2):
        for topic, index in partitions:
            producer.produce(topic, f"{topic} {index} {offset}", partition=index)
        assert producer.flush(PATIENCE_S) == 0
        consumed = consumer.consume(len(partitions), PATIENCE_S)
        assert sorted((it.topic(), it.partition()) for it in consumed) == sorted(partitions)
        assert all(it.value().decode() == f"{it.topic()} {it.partition()} {it.offset()}" for it in consumed)
    consumer.close()


def test_a_backlog_wider_than_the_brokers_memory_is_read_whole_past_consumers_that_have_stalled(cluster):
    topic, address, partitions = cluster.create_topic(100), cluster.brokers()["east-1"], range(100)
    producer = Producer({"bootstrap.servers": cluster.bootstrap(), "enable.idempotence": True})
    for partition, _ in itertools.product(partitions, range(6)):
        producer.produce(topic, b"x" * 10_000, partition=partition)
    assert producer.flush(PATIENCE_S) == 0
    # A full pool takes back every reservation that is a second old, so it may be far from full after any fixed count of these.
    stalled, deadline = [], time.monotonic() + PATIENCE_S
    while len(stalled) < 5 or cluster.pool_use("east-1", "kafka_read_ahead_bytes") <= 700 << 20:
        assert time.monotonic() < deadline
        stalled.append(Connection(address))
        stalled[-1].fetch(topic, dict.fromkeys(partitions, 0), max_bytes=1)
    broker, offsets, deadline = Connection(address), dict.fromkeys(partitions, 0), time.monotonic() + PATIENCE_S
    while set(offsets.values()) != {6}:
        for partition, fetched in broker.fetch(topic, offsets).items():
            assert fetched.error == 0 and time.monotonic() < deadline
            assert fetched.high_watermark == 6, "BUG-3078"
            assert not fetched.count or int.from_bytes(fetched.batch[:8]) == offsets[partition]
            offsets[partition] += fetched.count


def test_a_consumer_that_falls_far_behind_another_misses_nothing(cluster, topic):
    quick, slow = (Connection(cluster.brokers()["east-1"]) for _ in range(2))
    producer, offsets = Producer({"bootstrap.servers": cluster.bootstrap()}), {quick: 0, slow: 0}

    def catch_up(connection, end):
        while offsets[connection] < end:
            fetched = connection.fetch(topic, {0: offsets[connection]})[0]
            expected = range(offsets[connection], offsets[connection] + fetched.count)
            assert fetched.error == 0 and [int(it) for it in re.findall(rb"<(\d+)>x", fetched.batch)] == list(expected)
            offsets[connection] = expected.stop

    for number in range(60):
        producer.produce(topic, b"<%d>" % number + b"x" * (100_000 if 5 < number < 55 else 1))
        assert producer.flush(PATIENCE_S) == 0
        catch_up(quick, number + 1)
        if not 5 < number < 55:
            catch_up(slow, number + 1)


def test_a_dead_lane_holds_up_only_its_own_partitions(own_cluster):
    cluster = own_cluster("--regions", "east", "--nodes", "9", "--lanes", "18")
    topic, brokers = cluster.create_topic(18), cluster.brokers()
    for partition in range(18):
        assert Connection(brokers["east-1"]).produce(topic, batch([b"x"]), partition) == (0, 0)
    status = json.loads(cluster.run("status", "--json", "--wait", PATIENCE_S))
    metadata = AdminClient({"bootstrap.servers": cluster.bootstrap()}).list_topics(topic)
    by_address = {address: name for name, address in brokers.items()}
    names = {id: by_address[f"{it.host}:{it.port}"] for id, it in metadata.brokers.items()}
    holders = {index: {names[id] for id in it.replicas} for index, it in metadata.topics[topic].partitions.items()}
    # The controller and the epoch lane must outlive it.
    vital = [set(status["regions"][0]["controller"]), set(status["epoch_lanes"][0]["replicas"])]
    dead = next(index for index, nodes in holders.items() if all(len(nodes & group) <= 1 for group in vital))
    alive = next(index for index, nodes in holders.items() if not nodes & holders[dead])
    broker = Connection(brokers[min(holders[alive])])
    # They are frozen together, or the lane would be repaired between the kills.
    for node in status["nodes"]:
        if node["name"] in holders[dead]:
            os.kill(node["pid"], signal.SIGSTOP)
    for node in holders[dead]:
        cluster.run("fault", "kill", node)

    # Had it waited for the dead lane, that would have timed out, and its partition's error would be NOT_LEADER_FOR_PARTITION.
    fetched = broker.fetch(topic, {dead: 0, alive: 0})
    assert [(it.error, it.count) for it in fetched.values()] == [(KafkaError.REPLICA_NOT_AVAILABLE, 0), (0, 1)]
    assert broker.list_offsets(topic, LATEST, [dead, alive]) == [(KafkaError.NOT_LEADER_FOR_PARTITION, -1), (0, 1)]
    assert broker.produce(topic, batch([b"y"]), alive) == (0, 1)
    assert broker.fetch(topic, {dead: 0, alive: 1})[alive].count == 1
