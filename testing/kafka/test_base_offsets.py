"""An acknowledgement has its batch's offset, unless that can never be known (BUG-4570)."""

import random
import re
import ssl
import struct
import time

from conftest import Cluster
from wire import LATEST, Connection, batch, one_topic, text

SASL_HANDSHAKE, DELETE_RECORDS, SASL_AUTHENTICATE = 17, 21, 36
NO_OFFSET = -(1 << 32)


def restart(cluster: Cluster) -> Connection:
    for _ in range(2):
        cluster.run("fault", "restart", "east-1")
        cluster.wait_until_healthy()
    return Connection(cluster.bootstrap())


def test_a_retry_gets_its_offset_though_the_lookup_times_out(own_cluster) -> None:
    cluster = own_cluster("--regions", "east", "--nodes", "1", "--lanes", "2")
    topic, broker = cluster.create_topic(), Connection(cluster.bootstrap())
    stored = batch([random.Random(0).randbytes(900_000)], broker.new_producer(), 0)
    assert [broker.produce(topic, it) for it in [batch([b"first"]), stored]] == [(0, 0), (0, 1)]
    broker = restart(cluster)
    assert broker.list_offsets(topic, LATEST) == [(0, 2)]
    cluster.run("fault", "slow-disk", "east-1", "--mb-per-s", "0.06")
    began = time.monotonic()
    broker.begin_produce(topic, stored)
    time.sleep(11)
    cluster.run("fault", "heal")
    assert broker.finish_produce() == (0, 1)
    assert time.monotonic() - began > 12, "the disk held up no lookup"


def test_after_a_trim_and_a_restart_only_a_trimmed_batch_has_no_offset(own_cluster) -> None:
    cluster = own_cluster("--regions", "east", "--nodes", "1", "--lanes", "2")
    topic, broker = cluster.create_topic(), Connection(cluster.bootstrap())
    producer = broker.new_producer()
    batches = [batch([b"a", b"b"], producer, first) for first in [0, 2, 4]]
    assert [broker.produce(topic, it) for it in batches] == [(0, 0), (0, 2), (0, 4)]
    broker.call(DELETE_RECORDS, 0, one_topic(topic, [struct.pack(">iq", 0, 2)]) + struct.pack(">i", 4000))
    broker = restart(cluster)
    assert [broker.produce(topic, it) for it in batches] == [(0, NO_OFFSET), (0, 2), (0, 4)]
    assert broker.list_offsets(topic, LATEST) == [(0, 6)]


def log_in(cluster: Cluster, token: str) -> Connection:
    authority = re.findall(r"ssl\.ca\.location=(\S+)", (cluster.folder / "dev.log").read_text())[0]
    broker, secret = Connection(cluster.bootstrap(), ssl.create_default_context(cafile=authority)), f"\0token\0{token}".encode()
    broker.call(SASL_HANDSHAKE, 1, text("PLAIN"))
    assert broker.call(SASL_AUTHENTICATE, 0, struct.pack(">i", len(secret)) + secret).take("h") == (0,)
    return broker


def test_a_retry_is_acknowledged_though_its_token_may_not_read(own_cluster) -> None:
    """BUG-4763. After a restart, it takes a read to count the entries before a batch."""
    cluster = own_cluster("--regions", "east", "--nodes", "1", "--lanes", "2", "--tls")
    topic = cluster.create_topic()
    token = cluster.run("token", "add", topic, "--append", topic).strip()
    cluster.wait_until_healthy()
    broker = log_in(cluster, token)
    producer = broker.new_producer()
    batches = {first: batch([b"a", b"b"], producer, first) for first in [0, 2, 4]}
    assert [broker.produce(topic, it) for it in batches.values()] == [(0, 0), (0, 2), (0, 4)]
    restart(cluster)
    broker = log_in(cluster, token)
    for first, stored in batches.items():
        assert broker.produce(topic, stored) in [(0, first), (0, NO_OFFSET)]
    assert broker.produce(topic, batch([b"c"], producer, 6)) == (0, 6)
