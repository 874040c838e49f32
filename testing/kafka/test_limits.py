"""Tokens, grants, and what is too large."""

import gzip
import re
import ssl
import struct
import time
from contextlib import suppress

import pytest
from confluent_kafka import KafkaError

from clients import FRANZ, PATIENCE_S, SARAMA, ClientFailed, Record
from conftest import running
from wire import API_VERSIONS, GZIP, METADATA, PRODUCE, Connection, batch, one_topic

SASL_HANDSHAKE, SASL_AUTHENTICATE = 17, 36
SENT = [Record(b"secret", timestamp=1)]


@pytest.fixture(scope="module")
def secure(tmp_path_factory):
    with running(tmp_path_factory.mktemp("dev"), "--regions", "east", "--nodes", "1", "--lanes", "2", "--tls") as it:
        yield it


def login(cluster, token):
    """The authority is the one that `sennit dev` tells its user to give."""
    authority = re.search(r"ssl\.ca\.location=(\S+)", (cluster.folder / "dev.log").read_text())[1]
    return {"authority": authority, "token": token}


def test_every_client_connects_with_tls_and_a_token(secure, client):
    topic, admin = secure.create_topic(), login(secure, secure.token)
    client.produce(secure.bootstrap(), topic, SENT, **admin)
    assert client.consume(secure.bootstrap(), topic, 1, **admin) == SENT


def test_a_wrong_token_is_refused_with_the_reason(secure):
    with pytest.raises(ClientFailed, match="must be a token"):
        SARAMA.produce(secure.bootstrap(), secure.create_topic(), SENT, **login(secure, "t1.wrong"))


def test_grants_apply(secure):
    inbox, outbox, bootstrap = secure.create_topic(), secure.create_topic(), secure.bootstrap()
    printed = secure.run("token", "add", "worker", "--read", inbox, "--append", outbox)
    worker = login(secure, re.search(r"t1\.\S+", printed)[0])
    # A node takes a moment to notice a new token.
    deadline = time.monotonic() + PATIENCE_S
    while not secure.read(outbox):
        try:
            SARAMA.produce(bootstrap, outbox, SENT, **worker)
        except ClientFailed as error:
            assert "must be a token" in str(error) and time.monotonic() < deadline
    FRANZ.produce(bootstrap, inbox, SENT, **login(secure, secure.token))
    assert FRANZ.consume(bootstrap, inbox, 1, **worker) == SENT
    with pytest.raises(ClientFailed, match="TOPIC_AUTHORIZATION_FAILED"):
        FRANZ.produce(bootstrap, inbox, SENT, **worker)
    for forbidden in [outbox, f"_merged.{inbox}__{outbox}"]:
        with pytest.raises(ClientFailed, match="TOPIC_AUTHORIZATION_FAILED"):
            FRANZ.consume(bootstrap, forbidden, 1, **worker)


def test_a_producer_that_may_not_read_gets_its_offsets(secure):
    """BUG-3063. A retry's offset has to be counted, as has any in a region of over 16 lanes."""
    topic = secure.create_topic()
    token = re.search(r"t1\.\S+", secure.run("token", "add", "shop", "--append", topic, "--read", "none"))[0]
    tls, secret = ssl.create_default_context(cafile=login(secure, token)["authority"]), f"\0token\0{token}".encode()
    deadline = time.monotonic() + PATIENCE_S
    while True:
        broker = Connection(secure.bootstrap(), tls)
        broker.call(SASL_HANDSHAKE, 1, b"\0\5PLAIN")
        if broker.call(SASL_AUTHENTICATE, 0, struct.pack(">i", len(secret)) + secret).take("h") == (0,):
            break
        assert time.monotonic() < deadline
        time.sleep(0.1)
    producer = broker.new_producer()
    assert [broker.produce(topic, batch([b"x"], producer, n)) for n in [0, 1, 1]] == [(0, 0), (0, 1), (0, 1)]
    not_gzip = batch([b"x"], codec=GZIP)
    assert broker.produce(secure.create_topic(), not_gzip) == (KafkaError.TOPIC_AUTHORIZATION_FAILED, -1), "BUG-3801"


def test_a_caller_without_a_token_may_only_send_a_few_small_requests(secure):
    def connect():
        tls = ssl.create_default_context(cafile=login(secure, None)["authority"])
        return Connection(secure.bootstrap(), tls)

    for key, body in [(METADATA, struct.pack(">i", 0)), (API_VERSIONS, bytes(16 << 10))]:
        broker = connect()
        with suppress(ConnectionError, ssl.SSLError):
            broker.send(key, 0, body)
        assert broker.is_closed_unanswered()
    broker = connect()
    for _ in range(4):
        assert broker.call(API_VERSIONS, 0, b"").take("h") == (0,)
    assert broker.is_closed_unanswered()


def test_a_request_that_is_too_large_ends_its_connection(cluster, topic):
    too_many = struct.pack(">hhi", -1, -1, 0) + one_topic(topic, [struct.pack(">ii", 0, -1)] * 20_000)
    for request in [(METADATA, 1, bytes(1 << 20)), (PRODUCE, 3, bytes(100 << 20)), (PRODUCE, 3, too_many)]:
        broker = Connection(cluster.brokers()["east-1"])
        with suppress(ConnectionError):
            broker.send(*request)
        assert broker.is_closed_unanswered()


def test_a_batch_that_is_too_large_or_damaged_is_refused_whole(cluster, topic):
    broker = Connection(cluster.brokers()["east-1"])
    for values in [[bytes(1_000_000)] * 70, [b"small", bytes(1 << 20)]]:
        refused = broker.produce(topic, batch(values, codec=GZIP, compress=gzip.compress))
        assert refused == (KafkaError.MSG_SIZE_TOO_LARGE, -1)
    assert broker.produce(topic, batch([b"right"]).replace(b"right", b"wrong")) == (KafkaError.INVALID_MSG, -1)
    assert broker.produce(topic, batch([b"not gzip"], codec=GZIP)) == (KafkaError.INVALID_RECORD, -1)
    assert broker.produce(topic, batch([bytes(1_000_000)] * 60, codec=GZIP, compress=gzip.compress)) == (0, 0)
