"""A token floods Kafka's port with real clients, and is held to its quotas."""

import os
import re
import struct
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

from clients import PATIENCE_S
from conftest import Cluster, running
from test_base_offsets import DELETE_RECORDS, log_in
from wire import batch, one_topic

RATE, RECORD_BYTES = 500_000, 1000
# They take 8 s, after the half second's worth that may be saved up.
RECORDS, LEAST_S = 4250, 8


@pytest.fixture(scope="module")
def secure(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with running(tmp_path_factory.mktemp("dev"), "--regions", "east", "--nodes", "1", "--lanes", "2", "--tls") as it:
        yield it


def limited_login(cluster: Cluster, topic: str, delays: list[float]) -> dict[str, object]:
    """librdkafka's settings for a new token with quotas. Each `throttle_time_ms` that it is sent goes in `delays`."""
    token = cluster.run("token", "add", topic, "--append", topic, "--read", topic)
    cluster.run("token", "quota", topic, "--append", RATE, "--read", RATE)
    cluster.wait_until_healthy()
    return {
        "bootstrap.servers": cluster.bootstrap(),
        "security.protocol": "sasl_ssl",
        "ssl.ca.location": re.search(r"ssl\.ca\.location=(\S+)", (cluster.folder / "dev.log").read_text())[1],
        "sasl.mechanism": "PLAIN",
        "sasl.username": "token",
        "sasl.password": token,
        "throttle_cb": lambda event: delays.append(event.throttle_time),
    }


def assert_held(began: float, delays: list[float]) -> None:
    """A busy machine may be slower than the quota, so only the time that the client was told to wait has an upper limit."""
    took = time.monotonic() - began
    print(f"{took:.2f} s, against {LEAST_S}; told to wait {sum(delays):.2f} s")
    assert took > 0.9 * LEAST_S
    assert 0 < sum(delays) < 1.1 * (LEAST_S + 0.5)
    delays.clear()


@pytest.mark.parametrize("is_idempotent", [False, True])
def test_a_flood_is_slowed_and_told_so_and_loses_nothing(secure: Cluster, is_idempotent: bool) -> None:
    topic, delays, errors = secure.create_topic(), [], []
    login = limited_login(secure, topic, delays)
    producer = Producer(login | {"enable.idempotence": is_idempotent, "batch.size": 50_000, "retries": 1})
    producer.list_topics(topic, PATIENCE_S)
    sent, began = [os.urandom(RECORD_BYTES) for _ in range(RECORDS)], time.monotonic()
    for value in sent:
        producer.produce(topic, value, on_delivery=lambda error, _: errors.append(error))
    assert producer.flush(PATIENCE_S) == 0 and errors == [None] * RECORDS
    assert_held(began, delays)

    consumer, got = Consumer(login | {"group.id": "unused", "enable.auto.commit": False}), []
    consumer.assign([TopicPartition(topic, 0, 0)])
    began = time.monotonic()
    while len(got) < RECORDS and time.monotonic() < began + PATIENCE_S:
        got += [it.value() for it in consumer.consume(100, 0.05) if not it.error()]
    assert got == sent
    assert_held(began, delays)
    with suppress(KafkaException):
        consumer.close()


def test_a_record_over_its_quota_is_stored_while_its_answer_waits(secure: Cluster) -> None:
    """BUG-5220. A record that waited could land long after its producer had died."""
    topic, acknowledged = secure.create_topic(), []
    login = limited_login(secure, topic, [])
    secure.run("token", "quota", topic, "--append", 40_000)
    secure.wait_until_healthy()
    producer = Producer(login)
    producer.produce(topic, os.urandom(900_000).hex()[:900_000])
    assert producer.flush(PATIENCE_S) == 0
    producer.produce(topic, b"held", on_delivery=lambda error, _: acknowledged.append(error))
    deadline = time.monotonic() + PATIENCE_S
    while "held" not in secure.run("read", "--topic", topic) and time.monotonic() < deadline:
        producer.poll(0.1)
    producer.poll(1)
    assert acknowledged == []
    secure.run("token", "quota", topic, "--append", "unlimited")
    assert producer.flush(PATIENCE_S) == 0 and acknowledged == [None]


def test_a_fetch_that_waits_for_its_quota_gets_no_record_that_was_trimmed_meanwhile(secure: Cluster) -> None:
    """BUG-6104. One fetch puts the token 1.9 s in debt, which the next waits out."""
    topic = secure.create_topic()
    token = secure.run("token", "add", topic, "--read", topic)
    secure.run("token", "quota", topic, "--read", 10_000)
    secure.wait_until_healthy()
    admin, first, second = (log_in(secure, it) for it in [secure.token, token, token])
    assert admin.produce(topic, batch([os.urandom(24_000)])) == (0, 0)
    assert first.fetch(topic, {0: 0})[0].count == 1
    with ThreadPoolExecutor() as pool:
        fetch = pool.submit(lambda: (second.fetch(topic, {0: 0})[0].count, time.monotonic()))
        time.sleep(0.3)
        answer = admin.call(DELETE_RECORDS, 0, one_topic(topic, [struct.pack(">iq", 0, 1)]) + struct.pack(">i", 30_000))
        trimmed_at, (count, fetched_at) = time.monotonic(), fetch.result()
    assert answer.getvalue().endswith(struct.pack(">qh", 1, 0))
    assert count == 0 or fetched_at < trimmed_at + 0.5


def test_an_answer_that_would_outlast_a_clients_patience_asks_for_a_pause_instead(secure: Cluster) -> None:
    """BUG-6124. The client would have given up, and stored its record again."""
    topic, delays = secure.create_topic(), []
    login = limited_login(secure, topic, delays)
    secure.run("token", "quota", topic, "--append", 10_000)
    secure.wait_until_healthy()
    producer = Producer(login)
    for value in os.urandom(900_000), b"held":
        delays.clear()
        producer.produce(topic, value)
        assert producer.flush(PATIENCE_S) == 0
    assert 1 < max(delays) < 90
