"""Consumers get the codec of their topic, or else of the records' producer, if they are known to have it."""

import gzip
import itertools
import random
import ssl
import struct

import pytest
from confluent_kafka import KafkaError
from confluent_kafka.admin import AdminClient, AlterConfigOpType, NewTopic

from clients import CONFLUENT, Record
from conftest import BINARY
from members import new_name, poll_until
from test_configs import alter
from test_producers import under_epoch
from wire import API_VERSIONS, FETCH, GZIP, Connection, batch, one_topic, text

SASL_HANDSHAKE, SASL_AUTHENTICATE = 17, 36
CODECS = ["none", "gzip", "snappy", "lz4", "zstd"]
ORDERS = [b'{"order": %d, "state": "placed", "currency": "EUR", "note": "leave it by the door"}' % it for it in range(3000)]
pytestmark = pytest.mark.skipif(not BINARY, reason="Kafka sends each producer's batch as it is")


def create(cluster, configs: dict[str, str]) -> str:
    name, admin = new_name(), AdminClient({"bootstrap.servers": cluster.bootstrap()})
    admin.create_topics([NewTopic(name, 1, config=configs)])[name].result()
    return name


def set_codec(cluster, topic: str, codec: str) -> None:
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap()})
    alter(admin, topic, ("compression.type", AlterConfigOpType.SET, codec))


def first_codec(address: str, topic: str, software: bytes = b"librdkafka", version: int = 10) -> str | None:
    """Of the first batch that a fetch gives, if it gives one."""
    broker = Connection(address)
    name_software(broker, software)
    return codec_fetched(broker, topic, version)


def name_software(broker: Connection, software: bytes) -> None:
    broker.call(API_VERSIONS, 3, bytes([0, len(software) + 1]) + software + b"\x021\0")


def codec_fetched(broker: Connection, topic: str, version: int = 10, offset: int = 0) -> str | None:
    asked = one_topic(topic, [struct.pack(">iiqqi", 0, -1, offset, -1, 1 << 20)])
    answer = broker.call(FETCH, version, struct.pack(">iiiibii", -1, 5000, 1, 1 << 20, 0, 0, -1) + asked + bytes(4))
    answer.take("ihi")
    answer.partitions()
    records = answer.read(max(answer.take("ihqqqii")[-1], 0))
    return CODECS[records[22] & 7] if records else None


@pytest.mark.parametrize("codec", CODECS)
def test_a_consumer_in_any_region_gets_the_producers_codec_if_it_has_that(cluster, topic, codec: str) -> None:
    CONFLUENT.produce(cluster.bootstrap(), topic, [Record(it) for it in ORDERS], codec)
    east, far = cluster.brokers()["east-1"], cluster.brokers("far")["far-1"]
    poll_until(lambda: first_codec(far, topic) == codec)
    assert first_codec(east, topic, b"kafka-python") == (codec if codec == "gzip" else "none")
    assert first_codec(east, topic, version=9) == (codec if codec != "zstd" else "none")


@pytest.mark.parametrize(("named", "given"), [("lz4", "lz4"), ("uncompressed", "none")])
def test_a_topics_codec_replaces_the_producers(cluster, named: str, given: str) -> None:
    topic = create(cluster, {"compression.type": named})
    CONFLUENT.produce(cluster.bootstrap(), topic, [Record(it) for it in ORDERS], "gzip")
    assert first_codec(cluster.brokers()["east-1"], topic, b"kafka-python") == given


def test_a_consumer_gets_a_topics_new_codec_though_nobody_produces(cluster) -> None:
    """BUG-4740."""
    topic, broker = cluster.create_settled_topic(), cluster.brokers("far")["far-1"]
    CONFLUENT.produce(cluster.bootstrap(), topic, [Record(it) for it in ORDERS], "none")
    poll_until(lambda: first_codec(broker, topic) == "none")
    set_codec(cluster, topic, "lz4")
    poll_until(lambda: first_codec(broker, topic) == "lz4")


def test_a_consumer_that_is_reading_gets_a_topics_new_codec(cluster) -> None:
    """BUG-4740."""
    topic, offsets = cluster.create_settled_topic(), itertools.count(0, 50)
    producer, consumer = (Connection(cluster.brokers()["east-1"]) for _ in range(2))

    def next_codec() -> str | None:
        offset = next(offsets)
        assert producer.produce(topic, batch(ORDERS[:50])) == (0, offset)
        return codec_fetched(consumer, topic, offset=offset)

    assert next_codec() == "none"
    set_codec(cluster, topic, "lz4")
    poll_until(lambda: next_codec() == "lz4")


def test_random_bytes_are_sent_as_they_are(cluster) -> None:
    topic, broker = create(cluster, {"compression.type": "zstd"}), cluster.brokers()["east-1"]
    assert Connection(broker).produce(topic, batch([random.Random(0).randbytes(5000)])) == (0, 0)
    assert first_codec(broker, topic) == "none"


@pytest.mark.parametrize("codec", CODECS[1:])
def test_every_client_reads_what_any_codec_stored(cluster, topic, client, codec: str) -> None:
    CONFLUENT.produce(cluster.bootstrap(), topic, [Record(it) for it in ORDERS], codec)
    consumed = client.consume(cluster.bootstrap(), topic, len(ORDERS))
    assert [(it.offset, it.value) for it in consumed] == list(enumerate(ORDERS))


@pytest.mark.parametrize("order", [1, -1])
def test_a_renumbered_record_is_known_though_only_one_attempt_was_compressed(cluster, topic, order: int) -> None:
    """BUG-3057."""
    one, two, _ = map(Connection, cluster.brokers().values())
    producer = one.new_producer()
    first, second = [batch([b"a"], producer, 0), batch([b"a"], producer, 0, GZIP, gzip.compress)][::order]
    assert one.produce(topic, first) == (0, 0)
    assert two.produce(topic, under_epoch(1, second)) == (KafkaError.OUT_OF_ORDER_SEQUENCE_NUMBER, -1)


def test_a_client_that_names_itself_before_it_shows_its_token_is_known(own_cluster) -> None:
    """BUG-4573."""
    cluster = own_cluster("--regions", "east", "--nodes", "1", "--lanes", "2", "--tls")
    authority, secret = str(cluster.folder / cluster.description["authority"]), f"\0token\0{cluster.token}".encode()
    topic, broker = cluster.create_topic(), Connection(cluster.bootstrap(), ssl.create_default_context(cafile=authority))
    name_software(broker, b"apache-kafka-java")
    broker.call(SASL_HANDSHAKE, 1, text("PLAIN"))
    broker.call(SASL_AUTHENTICATE, 0, struct.pack(">i", len(secret)) + secret)
    assert broker.produce(topic, batch(ORDERS[:50], codec=CODECS.index("snappy"), compress=snappy_literal)) == (0, 0)
    assert codec_fetched(broker, topic) == "snappy"

    producer = broker.new_producer()
    batches = [batch([b"%d" % number], producer, number) for number in range(7)]
    assert [broker.produce(topic, it)[0] for it in [*batches, batches[0]]] == [0] * 8


def snappy_literal(plain: bytes) -> bytes:
    """A block of 128 to 16,383 bytes that is stored as it is."""
    return bytes([len(plain) & 127 | 128, len(plain) >> 7, 61 << 2]) + struct.pack("<H", len(plain) - 1) + plain
