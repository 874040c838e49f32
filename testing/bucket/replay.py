#!/usr/bin/env python3
"""Replays a topic that is only in a bucket, then deletes it, and counts what the bucket was asked for.

    testing/bucket/replay.py target/release/sennit --megabytes 1000 --partitions 1024

It starts versitygw, a real S3 server, which must be on the path, and three nodes on loopback. It needs confluent-kafka.
The records have 10,000 bytes, and do not compress. One in fifty also goes, with 100 bytes, to a topic that is kept.
"""

import argparse
import os
import re
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from confluent_kafka import OFFSET_BEGINNING, Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

PORTS = [17001, 17002, 17003]
S3_ADDRESS = "127.0.0.1:17000"
RECORD_BYTES = 10_000
QUIET_PARTITIONS = 16
ENVIRONMENT = {
    "PATH": os.environ["PATH"],
    "AWS_ACCESS_KEY_ID": "sennit",
    "AWS_SECRET_ACCESS_KEY": "not-a-secret",
    "AWS_REGION": "us-east-1",
}
KAFKA = {"bootstrap.servers": ",".join(f"127.0.0.1:{port + 2000}" for port in PORTS), "log_level": 0}
COUNTERS = {
    "GETs": 'sennit_bucket_requests_total{.*kind="get"',
    "PUTs": 'sennit_bucket_requests_total{.*kind="put"',
    "LISTs": 'sennit_bucket_requests_total{.*kind="list"',
    "bytes down": "sennit_bucket_downloaded_bytes_total",
    "bytes up": "sennit_bucket_uploaded_bytes_total",
}


def wait_until(is_done: Callable[[], bool], what: str) -> None:
    deadline = time.monotonic() + 300
    while not is_done():
        if time.monotonic() > deadline:
            raise SystemExit(f"gave up waiting for {what}")
        time.sleep(0.5)


def metrics(*patterns: str) -> list[int]:
    """The sum of each over the nodes."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    pages = [opener.open(f"http://127.0.0.1:{port + 1000}/metrics").read().decode() for port in PORTS]
    lines = "\n".join(pages).splitlines()
    return [round(sum(float(it.split()[-1]) for it in lines if re.match(pattern, it))) for pattern in patterns]


def measure(label: str, work: Callable[[], str]) -> None:
    before, began = metrics(*COUNTERS.values()), time.monotonic()
    outcome, took = work(), time.monotonic() - began
    counts = [f"{new - old} {name}" for name, old, new in zip(COUNTERS, before, metrics(*COUNTERS.values()), strict=True)]
    print(f"{label}: {outcome} in {took:.1f} s, with {', '.join(counts)}", flush=True)


def start(program: str, folder: Path, stack: ExitStack) -> Callable[..., subprocess.CompletedProcess[str]]:
    """Returns a way to run the program's commands on the cluster."""

    def spawn(*words: object) -> None:
        log = stack.enter_context((folder / "log").open("ab"))
        process = subprocess.Popen([str(it) for it in words], env=ENVIRONMENT, stdout=log, stderr=log)
        stack.callback(process.wait)
        stack.callback(process.kill)

    def run(*words: object) -> subprocess.CompletedProcess[str]:
        environment = ENVIRONMENT | {"SENNIT_CLUSTER": str(file)}
        return subprocess.run([program, *map(str, words)], env=environment, capture_output=True, text=True, check=False)

    file = folder / "cluster" / "cluster.toml"
    (folder / "s3" / "log").mkdir(parents=True)
    (folder / "metadata").mkdir()
    credentials = ["--access", ENVIRONMENT["AWS_ACCESS_KEY_ID"], "--secret", ENVIRONMENT["AWS_SECRET_ACCESS_KEY"]]
    spawn("versitygw", *credentials, "--quiet", "--port", S3_ADDRESS, "posix", "--sidecar", folder / "metadata", folder / "s3")
    nodes = "east=" + ",".join(f"127.0.0.1:{port}" for port in PORTS)
    run("init", "--dir", file.parent, "--lanes", 3, "--bucket", f"s3://log/a?endpoint=http://{S3_ADDRESS}", nodes).check_returncode()
    file.write_text(re.sub(r"authority = .*\n", "", file.read_text()))
    for config in sorted(file.parent.glob("*/node.toml")):
        plain = re.sub(r"tokens = .*\n", "", config.read_text().split("[tls]")[0])
        storage = 'local_bytes = "4MiB"\ncompact_after = "1s"'
        config.write_text(f'{plain}\n[storage]\n{storage}\n[tuning]\nupload_after = "3s"\n')
        spawn(program, "node", "--config", config)
    wait_until(lambda: run("admin", "found").returncode == 0, "the founding")
    run("status", "--wait", 60).check_returncode()
    return run


def fill(count: int, partitions: int) -> None:
    admin = AdminClient(KAFKA)
    for done in admin.create_topics([NewTopic("busy", partitions), NewTopic("quiet", QUIET_PARTITIONS)]).values():
        done.result()
    producer = Producer(KAFKA | {"enable.idempotence": True})
    for number in range(count):
        while len(producer) > 3000:
            producer.poll(0.01)
        producer.produce("busy", os.urandom(RECORD_BYTES), partition=number % partitions)
        if number % 50 == 0:
            producer.produce("quiet", os.urandom(100), partition=number // 50 % QUIET_PARTITIONS)
    assert producer.flush(120) == 0


def replay(topic: str, partitions: int, count: int) -> str:
    consumer = Consumer(KAFKA | {"group.id": "unused", "enable.auto.commit": False, "fetch.queue.backoff.ms": 10})
    consumer.assign([TopicPartition(topic, it, OFFSET_BEGINNING) for it in range(partitions)])
    sizes: list[int] = []
    deadline = time.monotonic() + 120
    while len(sizes) < count and time.monotonic() < deadline:
        sizes += [len(it) for it in consumer.consume(1000, 0.05) if not it.error()]
    consumer.close()
    return f"{len(sizes)} of {count} records, {sum(sizes)} bytes"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("--megabytes", type=int, default=100)
    parser.add_argument("--partitions", type=int, default=1024)
    parser.add_argument("--keep", action="store_true", help="do not delete the topic")
    options = parser.parse_args()
    count = options.megabytes * 1_000_000 // RECORD_BYTES
    with tempfile.TemporaryDirectory() as name, ExitStack() as stack:
        folder = Path(name)
        run = start(options.program, folder, stack)
        fill(count, options.partitions)
        wait_until(lambda: "has everything" in run("status").stdout, "the uploads")
        wait_until(lambda: metrics("sennit_disk_used_bytes")[0] < 3 * 16_000_000, "eviction")
        print(f"the disks have {metrics('sennit_disk_used_bytes')[0]} bytes", flush=True)
        measure("the quiet topic", lambda: replay("quiet", QUIET_PARTITIONS, (count + 49) // 50))
        measure("the busy topic", lambda: replay("busy", options.partitions, count))

        def stored() -> int:
            sizes = subprocess.run(["du", "-sb", folder / "s3"], capture_output=True, text=True, check=False)
            return int(sizes.stdout.split()[0])

        def delete() -> str:
            before = stored()
            run("topic", "delete", "busy", "--yes").check_returncode()
            wait_until(lambda: stored() < before / 20, "the bucket to shrink")
            time.sleep(10)
            return f"the bucket went from {before} to {stored()} bytes"

        if not options.keep:
            measure("deleting it", delete)
            measure("the quiet topic", lambda: replay("quiet", QUIET_PARTITIONS, (count + 49) // 50))


if __name__ == "__main__":
    main()
