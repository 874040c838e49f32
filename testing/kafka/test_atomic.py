"""An atomic entry is on each of its partitions, and in each topic exactly one copy is primary (BUG-4040)."""

import json
from pathlib import Path

import pytest
from confluent_kafka import Consumer, KafkaError, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

from clients import FRANZ, JAVA_CLIENT, Record
from conftest import BINARY
from members import new_name, poll_until
from test_frameworks import running
from wire import EARLIEST, LATEST, PATIENCE_S, Connection, batch

pytestmark = pytest.mark.skipif(not BINARY, reason="Apache Kafka has no atomic entries")

MARK = "sennit.atomic"
KEYS = [f"key-{number}" for number in range(6)]


def partition_of(cluster, topic, key, region="east"):
    """Where a plain entry with this key goes. It appends one, whose data is `0`."""
    stamp = cluster.run("append", "--topic", topic, "--key", key, "--region", region, "0")
    [entry] = [it for it in cluster.read(topic, "--region", region) if it["stamp"] == stamp]
    return int(entry["shards"][0].split("/")[1])


def append(cluster, topic, partitions, data, key=None, region="east"):
    """Returns the stamp."""
    shards = ",".join(f"{topic}/{it}" for it in partitions)
    return cluster.run("append", "--shard", shards, *(["--key", key] if key else []), "--region", region, data)


def marks(records):
    """Each marked record's stamp, partition, role and key."""
    found = [(it, value.decode().split()) for it in records for name, value in it.headers if name == MARK]
    return sorted((stamp, it.partition, role, it.key and it.key.decode()) for it, (stamp, role) in found)


def due(stamp, partitions, primary, key=None):
    return [(stamp, it, "primary", key) if it == primary else (stamp, it, "copy", None) for it in partitions]


def test_the_keys_copy_is_primary_or_else_the_lowest(cluster, client):
    topic = cluster.create_topic(4)
    homes = {key: partition_of(cluster, topic, key) for key in KEYS[:5]}
    (low, one), *_, (high, other) = sorted((home, key) for key, home in homes.items())
    assert low < high
    # A transfer names two keys, and may carry either of them, or neither.
    expected = []
    for key, primary in (one, low), (other, high), (None, low):
        expected += due(append(cluster, topic, [high, low], "transfer", key), [low, high], primary, key)

    consumed = client.consume(cluster.bootstrap(), topic, len(homes) + 6)
    assert marks(consumed) == sorted(expected)
    assert all(len(it.headers) == (it.value == b"transfer") for it in consumed)


def test_each_topic_has_a_primary_and_a_merged_topic_gives_only_those(cluster, client):
    one, other = cluster.create_settled_topic(3), cluster.create_settled_topic(3)
    merged, broker = f"_merged.{one}__{other}", Connection(cluster.brokers()["east-1"])
    [(_, first)] = broker.list_offsets(merged, EARLIEST)
    home = partition_of(cluster, one, "ann")
    stamp = cluster.run("append", "--shard", f"{one}/0-2,{other}/0-2", "--key", "ann", "x" * 20_000)
    keyless = append(cluster, other, [1, 2], "last")

    consumed = client.consume(cluster.bootstrap(), merged, 4)[1:]
    assert [(it.offset - first, it.key) for it in consumed] == [(3, b"ann"), (6, b"ann"), (8, None)]
    expected = [(stamp, f"{one}/{home}"), (stamp, f"{other}/{home}"), (keyless, f"{other}/1")]
    assert sorted(it.headers for it in consumed) == sorted(
        [(MARK, f"{stamp} primary".encode()), ("sennit-source", source.encode())] for stamp, source in expected
    )
    assert broker.list_offsets(merged, LATEST) == [(0, first + 9)]
    assert broker.list_offsets(merged, consumed[2].timestamp) == [(0, first + 8)]
    assert [broker.fetch(merged, {0: first + it}, max_bytes=1)[0].count for it in range(1, 9)] == [1] * 8


@pytest.mark.parametrize(("is_lax", "counts"), [(False, [2, 8]), (True, [3, 4])])
def test_no_raise_changes_a_primary_for_any_broker_or_region(cluster, is_lax, counts):
    topic, expected, total = new_name(), [], 0
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap()})
    if is_lax:
        admin.create_topics([NewTopic(topic, counts[0])])[topic].result()
    else:
        cluster.run("topic", "create", topic, "--shards", counts[0])
    poll_until(lambda: json.loads(cluster.run("topic", "describe", topic, "--json"))["settled"])
    # This consumer's readers are opened before the raise.
    tail, tailed = Consumer({"bootstrap.servers": cluster.bootstrap(), "group.id": "unused"}), []
    tail.assign([TopicPartition(topic, it, EARLIEST) for it in range(counts[0])])

    for count in counts:
        for region in "east", "far":
            if count != counts[0]:
                cluster.run("topic", "resize", topic, "--shards", count, "--region", region)
            for key in KEYS[:4]:
                home = partition_of(cluster, topic, key, region)
                expected += due(append(cluster, topic, range(count), "1", key, region), range(count), home, key)
                total += 1 + count
        wanted = sorted(it for it in expected if it[1] < counts[0])
        while len(marks(tailed)) < len(wanted):
            it = tail.poll(PATIENCE_S)
            tailed.append(Record(it.value(), it.key(), it.headers() or [], partition=it.partition()))
        assert marks(tailed) == wanted
    tail.close()
    for region in "east", "far":
        assert marks(FRANZ.consume(cluster.bootstrap(region), topic, total)) == sorted(expected)


def test_regions_with_rival_counts_agree_on_each_primary(own_cluster):
    cluster, expected = own_cluster("--regions", "east,far", "--nodes", "1", "--lanes", "2"), []
    cluster.run("fault", "split", "east", "far")
    for region, count in ("east", 2), ("far", 6):
        cluster.run("topic", "create", "transfers", "--shards", count, "--region", region)
        for key in KEYS:
            home = partition_of(cluster, "transfers", key, region)
            expected += due(append(cluster, "transfers", range(count), "1", key, region), range(count), home, key)
    cluster.run("fault", "heal")
    for region in "east", "far":
        poll_until(lambda region=region: len(cluster.read("transfers", "--region", region)) == 24)
        assert marks(FRANZ.consume(cluster.bootstrap(region), "transfers", 12 + len(expected))) == sorted(expected)


def test_a_record_that_is_copied_with_its_headers_has_no_mark(cluster):
    topic, copies = cluster.create_topic(2), cluster.create_topic()
    stamp = append(cluster, topic, [0, 1], "transfer")
    fetched = sorted(JAVA_CLIENT.consume(cluster.bootstrap(), topic, 2), key=lambda it: it.partition)
    JAVA_CLIENT.produce(cluster.bootstrap(), copies, [Record(it.value, it.key, it.headers) for it in fetched])
    headers = [it.headers for it in JAVA_CLIENT.consume(cluster.bootstrap(), copies, 2)]
    assert headers == [[("sennit-copied", f"{stamp} {role}".encode())] for role in ("primary", "copy")]


@pytest.mark.parametrize("name", [b"sennit.update", b"sennit.commit"])
def test_any_other_reserved_header_is_refused(cluster, topic, name):
    """The SDK would hide it from readers."""
    broker = Connection(cluster.brokers()["east-1"])
    assert broker.produce(topic, batch([b"x"], headers=[(name, b"@ann")])) == (KafkaError.INVALID_RECORD, -1)
    assert cluster.read(topic) == []


def test_a_streams_view_counts_each_transfer_once(cluster, tmp_path):
    transfers, sums, copies = cluster.create_topic(4), cluster.create_topic(), cluster.create_topic()
    homes = {key: partition_of(cluster, transfers, key) for key in KEYS}
    for key, home in homes.items():
        cluster.run("append", "--topic", transfers, "--key", key, "1000")
        cluster.run("append", "--shard", f"{transfers}/{home},{transfers}/{(home + 2) % 4}", "--key", key, stdin="-10\n" * 20)

    def balances():
        return {entry["key"]: entry["data"] for entry in cluster.read(sums)}

    view = Path(__file__).with_name("Balances.java")
    with running(view, cluster.bootstrap(), transfers, sums, copies, tmp_path):
        poll_until(lambda: len(cluster.read(copies)) == len(homes) * 42)
        # Each of these follows all of its partition's transfers.
        for key in homes:
            cluster.run("append", "--topic", transfers, "--key", key, "1")
        poll_until(lambda: [int(it) % 10 for it in balances().values()] == [1] * len(homes))
    assert balances() == dict.fromkeys(homes, "801")
