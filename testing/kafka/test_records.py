"""Every client gets back what any client sent, at the offset that it was told."""

import time
from datetime import datetime

import pytest
from confluent_kafka import KafkaError, Producer

from clients import FRANZ, JAVA_CLIENT, KAFKAJS, PATIENCE_S, SARAMA, ClientFailed, Record
from wire import Connection, batch

TIME = 1_700_000_000_000
AWKWARD = [
    Record(b"plain", timestamp=TIME),
    Record(None, key=b"deleted", timestamp=TIME - 86_400_000),
    Record(b"", key=b"\x00\xff", timestamp=TIME + 1),
    Record(bytes(range(256)), headers=[("twice", b"1"), ("twice", b"2"), ("binary", b"\xff\x00")], timestamp=1),
    Record(b"squeezable " * 2000, key=b"k" * 5000, headers=[("long", b"h" * 70_000)], timestamp=TIME),
]


def test_records_come_back_as_they_were_sent_under_every_compression(cluster, topic, client):
    acknowledged = []
    for compression in client.compressions:
        acknowledged += client.produce(cluster.bootstrap(), topic, AWKWARD, compression)
    sent = AWKWARD * len(client.compressions)
    consumed = client.consume(cluster.bootstrap(), topic, len(sent))
    assert consumed == sent
    assert [record.offset for record in consumed] == list(range(len(sent)))
    assert client is KAFKAJS or acknowledged == [record.place for record in consumed]


def test_a_header_may_be_null_and_a_key_empty(cluster, topic):
    sent = [Record(b"v", key=b"", headers=[("null", None), ("empty", b""), ("", b"nameless")], timestamp=TIME)]
    FRANZ.produce(cluster.bootstrap(), topic, sent)
    assert JAVA_CLIENT.consume(cluster.bootstrap(), topic, 1) == sent


def test_native_and_kafka_clients_read_each_others_entries(cluster):
    topic = cluster.create_topic(8)
    cluster.run("append", "--topic", topic, "--key", "ann", "--header", "by=sennit", "first")
    FRANZ.produce(cluster.bootstrap(), topic, [Record(b"second", b"ann", [("by", b"kafka")])])

    entries = cluster.read(topic, "--key", "ann")
    assert [(it["key"], it["data"], it["headers"]) for it in entries] == [
        ("ann", "first", {"by": "sennit"}),
        ("ann", "second", {"by": "kafka"}),
    ]
    first, second = FRANZ.consume(cluster.bootstrap(), topic, 2)
    logged = round(datetime.fromisoformat(entries[0]["time"]).timestamp() * 1000)
    assert first == Record(b"first", b"ann", [("by", b"sennit")], logged)
    assert second.place == (first.partition, 1)


def test_keys_go_where_native_clients_put_them_or_are_refused(cluster, client):
    topic = cluster.create_topic(8)
    sent = [Record(b"v", b"key-%d" % n) for n in range(40)]
    if client is SARAMA:
        with pytest.raises(ClientFailed, match="validation|partitioner"):
            client.produce(cluster.bootstrap(), topic, sent)
    else:
        client.produce(cluster.bootstrap(), topic, sent)
        assert len(cluster.read(topic)) == 40
        assert "key-7" in [it["key"] for it in cluster.read(topic, "--key", "key-7")]


def test_a_misplaced_key_is_refused_with_the_setting_that_mends_it(cluster):
    topic, errors = cluster.create_topic(8), []
    producer = Producer({"bootstrap.servers": cluster.bootstrap()})
    for n in range(40):
        producer.produce(topic, b"v", b"key-%d" % n, on_delivery=lambda error, _: errors.append(error))
    assert producer.flush(PATIENCE_S) == 0
    assert any(errors) and all(error.code() == KafkaError.INVALID_RECORD for error in errors if error)
    # To compare a KafkaError with None leaves a TypeError pending, which some later call raises.
    assert len(cluster.read(topic)) == sum(error is None for error in errors)
    # librdkafka drops the broker's message, and Java shows it.
    assert any("partitioner=murmur2_random" in log.read_text() for log in cluster.folder.glob("*/node.log"))
    with pytest.raises(ClientFailed, match="partitioner=murmur2_random"):
        JAVA_CLIENT.produce(cluster.bootstrap(), topic, [Record(b"v", b"key", partition=index) for index in [0, 1]])


@pytest.mark.parametrize("is_idempotent", [True, False])
def test_an_idle_producer_goes_on_through_raises(cluster, is_idempotent):
    topic = cluster.create_topic(1)
    settings = {"partitioner": "murmur2_random", "enable.idempotence": is_idempotent}
    producer = Producer({"bootstrap.servers": cluster.bootstrap()} | settings)

    def place_keys(producer):
        """Stores a record for each key, and returns their partitions."""
        placed = {}

        def note(error, record):
            placed[record.key()] = error or record.partition()

        for n in range(40):
            producer.produce(topic, b"v", b"key-%d" % n, on_delivery=note)
        assert producer.flush(PATIENCE_S) == 0
        assert all(isinstance(it, int) for it in placed.values()), placed
        return placed

    place_keys(producer)
    for shards in ["4", "16"]:
        cluster.run("topic", "resize", topic, "--shards", shards)
        time.sleep(2)  # The broker must hear of the raise before the producer does.
        place_keys(producer)
        producer.list_topics(topic)
        assert place_keys(producer) == place_keys(Producer({"bootstrap.servers": cluster.bootstrap()} | settings))
    assert len(cluster.read(topic)) == 7 * 40


def test_a_batch_that_was_placed_before_a_raise_is_stored_once_where_its_keys_readers_look(cluster):
    topic, broker = cluster.create_topic(1), Connection(cluster.brokers()["east-1"])
    producer = broker.new_producer()
    first, second = [batch([value], producer, n, key=b"alice") for n, value in enumerate([b"first", b"second"])]
    assert broker.produce(topic, first) == (0, 0)
    cluster.run("topic", "resize", topic, "--shards", "16")
    time.sleep(2)  # The broker must hear of the raise.
    assert [broker.produce(topic, it) for it in [first, second]] == [(0, 0), (0, 1)]
    read = cluster.run("read", "--topic", topic, "--key", "alice")
    assert [read.count(it) for it in ["first", "second"]] == [1, 1]


def test_a_batch_behind_a_refused_one_is_only_told_to_try_again(cluster):
    topic, broker = cluster.create_topic(1), Connection(cluster.brokers()["east-1"])
    producer = broker.new_producer()
    first, second, _, fourth = [batch([b"x"], producer, n, key=b"alice") for n in range(4)]
    damaged = first.replace(b"alice", b"alive")
    codes = [KafkaError.INVALID_MSG, KafkaError.NOT_ENOUGH_REPLICAS, 0, 0]
    codes += [KafkaError.NOT_ENOUGH_REPLICAS, KafkaError.OUT_OF_ORDER_SEQUENCE_NUMBER]
    assert [broker.produce(topic, it)[0] for it in [damaged, second, first, second, fourth, fourth]] == codes


@pytest.mark.parametrize("compression", ["none", "gzip", "snappy", "lz4", "zstd"])
def test_a_batch_of_many_runs_keeps_its_order_and_offsets(cluster, topic, compression):
    settings = {"bootstrap.servers": cluster.bootstrap(), "compression.type": compression, "enable.idempotence": True}
    producer = Producer(settings | {"batch.size": 12 << 20, "message.max.bytes": 12 << 20, "linger.ms": 5000})
    producer.list_topics(topic)
    values, offsets = [b"%04d" % n * 2000 for n in range(1000)] + [b"x" * 1_000_000], []
    for value in values:
        producer.produce(topic, value, on_delivery=lambda error, it: offsets.append(error or it.offset()))
    producer.flush(PATIENCE_S)
    assert offsets == list(range(len(values)))
    assert [it.value for it in FRANZ.consume(cluster.bootstrap(), topic, len(values))] == values


def test_records_sent_with_acks_0_are_appended_though_the_producer_hangs_up(cluster, topic):
    producer = Producer({"bootstrap.servers": cluster.bootstrap(), "acks": 0, "batch.num.messages": 5})
    values = [b"%d" % n for n in range(2000)]
    for value in values:
        producer.produce(topic, value)
    producer.flush(PATIENCE_S)
    del producer
    assert [it.value for it in FRANZ.consume(cluster.bootstrap(), topic, len(values))] == values
