"""A commit does not wait for the bucket, and another region still resumes at exactly its place (BUG-4572)."""

import os
import random
import re
import signal
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

import pytest
from confluent_kafka import KafkaError

from clients import CONFLUENT, Record
from members import commit, committed, poll_until
from wire import FAR, Connection

sys.path.append(str(Path(__file__).parent.parent / "audit"))
from s3 import S3

EVICTING = 'upload_after = "1s"\n[storage]\nlocal_bytes = "1MiB"\ncompact_after = "200ms"'


@pytest.fixture
def s3(monkeypatch) -> Iterator[S3]:
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "any")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "any")
    with S3() as server:
        yield server
        server.process.kill()


@contextmanager
def silenced(s3: S3) -> Iterator[None]:
    os.kill(s3.process.pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(s3.process.pid, signal.SIGCONT)


def most_on_a_disk(cluster) -> float:
    nodes = cluster.description["regions"][0]["nodes"]
    pages = [build_opener(ProxyHandler({})).open(f"http://{node['http']}/metrics").read().decode() for node in nodes]
    return max(float(re.search(r"^sennit_disk_used_bytes\S* (\S+)", page, re.MULTILINE)[1]) for page in pages)


def test_commits_among_evicted_records_succeed_while_the_bucket_is_silent(s3: S3, own_cluster) -> None:
    cluster = own_cluster("--regions", "east,far", "--nodes", "3", "--lanes", "1", "--rtt", "20ms", "--bucket", s3.url("{region}"))
    cluster.tune("east", EVICTING)
    east, far, topic = cluster.bootstrap(), Connection(cluster.brokers("far")["far-1"]), cluster.create_settled_topic()
    for group in "exact", "lenient":
        commit(east, group, topic, {0: 0})
    cluster.run("group", "repeats", "lenient", "accept", "--kafka")
    CONFLUENT.produce(east, topic, [Record(random.Random(it).randbytes(20_000)) for it in range(1000)])
    commit(east, "lenient", topic, {0: 50})
    poll_until(lambda: most_on_a_disk(cluster) < 2 << 20)
    for fault in "kill", "restart":
        for node in cluster.brokers():
            cluster.run("fault", fault, node)
    cluster.wait_until_healthy()
    # The groups' own log is evicted too.
    poll_until(lambda: [committed(east, group) for group in ["exact", "lenient"]] == [{0: 0}, {0: 50}])

    with silenced(s3):
        for group, offset in [("exact", 400), ("exact", 500), ("lenient", 500)]:
            commit(east, group, topic, {0: offset})
            assert committed(east, group) == {0: offset}
        poll_until(lambda: far.committed("exact", topic) == (KafkaError.COORDINATOR_LOAD_IN_PROGRESS, -1))
        assert far.committed("lenient", topic) == (0, FAR + 50)
    poll_until(lambda: [far.committed(group, topic) for group in ["exact", "lenient"]] == [(0, FAR + 500)] * 2)
