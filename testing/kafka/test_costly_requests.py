"""Small requests that would cost a broker far more than their size."""

import struct
import time
from concurrent.futures import ThreadPoolExecutor

from wire import FETCH, LIST_OFFSETS, METADATA, PATIENCE_S, Connection, one_topic, text

DESCRIBE_CONFIGS, ALTER_CONFIGS = 32, 44
SET, SUBTRACT = 0, 3
INVALID_TOPIC = 17


def describe_brokers(names):
    return struct.pack(">i", len(names)) + b"".join(b"\4" + text(name) + struct.pack(">i", -1) for name in names) + b"\0"


def test_an_overlong_name_is_not_copied_for_each_partition(cluster):
    """BUG-3131."""
    broker = Connection(cluster.brokers()["east-1"])
    partitions = [struct.pack(">iq", 1, -1)] * 1000
    broker.send(LIST_OFFSETS, 1, struct.pack(">i", -1) + one_topic("_merged." + "x" * 30_000, partitions))
    assert broker.is_closed_unanswered()


def test_the_parts_of_a_request_that_no_handler_reads_count_too(cluster):
    """BUG-3131. They are a fetch's forgotten topics."""
    broker, forgotten = Connection(cluster.brokers()["east-1"]), 140_000
    broker.send(FETCH, 7, struct.pack(">iiiibiiii", -1, 0, 1, 1024, 0, 0, -1, 0, forgotten) + (text("a") + bytes(4)) * forgotten)
    assert broker.is_closed_unanswered()


def test_an_oversized_change_of_configs_is_refused_before_it_is_worked_out(cluster, topic):
    """BUG-3132. Its result would be small enough to store."""
    changes = [(SET, ",".join("b" * 5000)), (SUBTRACT, ",".join("a" * 5000 + "b"))]
    listed = b"".join(text("segment.ms") + bytes([operation]) + text(value) for operation, value in changes)
    body = struct.pack(">ib", 1, 2) + text(topic) + struct.pack(">i", len(changes)) + listed + b"\0"
    assert Connection(cluster.brokers()["east-1"]).call(ALTER_CONFIGS, 0, body).take("iih")[2] == INVALID_TOPIC


def test_a_thing_that_is_named_many_times_is_described_once(cluster):
    """BUG-3133."""
    answer = Connection(cluster.brokers()["east-1"]).call(DESCRIBE_CONFIGS, 1, describe_brokers([""] * 10_000))
    assert answer.take("ii")[1] == 1


def test_an_unread_answer_counts_against_the_brokers_memory(own_cluster):
    """BUG-3133. The answers are too large for the sockets' buffers."""
    cluster = own_cluster("--regions", "east", "--nodes", "1", "--lanes", "1")
    broker, request = Connection(cluster.bootstrap()), describe_brokers([f"{number:x}" for number in range(65_000)])
    for _ in range(5):
        broker.send(DESCRIBE_CONFIGS, 1, request)
    deadline = time.monotonic() + PATIENCE_S
    while cluster.pool_use("east-1", "kafka_expanded_bytes") == 0:
        assert time.monotonic() < deadline
    for _ in range(5):
        assert broker.receive().take("ii")[1] == 65_000
    while cluster.pool_use("east-1", "kafka_expanded_bytes") > 0:
        assert time.monotonic() < deadline


def test_listings_wait_for_their_memory_and_are_all_answered(own_cluster):
    """BUG-5503. Nobody reads at first, and together the answers are more than a broker may hold."""
    cluster = own_cluster("--regions", "east", "--nodes", "1", "--lanes", "1")
    for _ in range(100):
        cluster.create_topic(1024)
    brokers = [Connection(cluster.bootstrap()) for _ in range(120)]
    for broker in brokers:
        for _ in range(2):
            broker.send(METADATA, 7, struct.pack(">ib", -1, 0))
    deadline = time.monotonic() + PATIENCE_S
    while cluster.pool_use("east-1", "kafka_listing_bytes") < 200 << 20:
        assert time.monotonic() < deadline
    with ThreadPoolExecutor(len(brokers)) as pool:
        sizes = set(pool.map(lambda broker: len(broker.receive().getvalue()) + len(broker.receive().getvalue()), brokers))
    assert len(sizes) == 1 and min(sizes) > 6_000_000


def test_a_listing_has_every_topic_that_was_created_before_it(cluster):
    """Listings share their lookups."""
    broker = Connection(cluster.brokers()["east-1"])
    for _ in range(3):
        topic = cluster.create_topic()
        assert text(topic) in broker.call(METADATA, 7, struct.pack(">ib", -1, 0)).getvalue()


def test_a_merged_topic_is_charged_by_its_shards_and_once_however_often_it_is_named(own_cluster):
    """BUG-5504."""
    cluster = own_cluster("--regions", "east", "--nodes", "1", "--lanes", "1")
    broker, merged = Connection(cluster.bootstrap()), "_merged." + cluster.create_settled_topic(1024)
    partitions = [struct.pack(">iqi", 0, 0, 1 << 20)] * 50
    answer = broker.call(FETCH, 4, struct.pack(">iiiib", -1, 500, 1, 1 << 20, 0) + one_topic(merged, partitions))
    assert len(answer.getvalue()) < 200
    assert cluster.pool_use("east-1", "kafka_cursors") == 1 + 1024 // 16
