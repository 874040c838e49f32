"""Kafka producers that freeze in the middle of their requests stop all of a broker's other clients of that token, for minutes.

Processes with 1,100 producers of librdkafka, each sending records of 900 kB, get SIGSTOP. The broker then answers nothing to any
client with the same token (on a cluster without tokens, to any client): no small Produce, no Fetch, Metadata or Heartbeat. It lasts
for 60 s for each 256 MiB of unfinished requests, while `status` is healthy.

It breaks promise 7 ("Dead clients block nobody"), and the brief's 2 s for a crashed client.

Cause: each request, however small, takes its stated length from one pool of 256 MiB before it is read, and waits in line for that
(crates/kafka/src/connection.rs, `receive`: `request_bytes.acquire`). One that has stalled keeps its share for TRANSFER_TIMEOUT, 60 s,
which begins only once it has had its turn. The pool evicts only for another token (crates/gateway/src/pool.rs, `make_room`).

The control kills the processes, which closes their connections.
"""
import json
import os
import re
import signal
import subprocess
import sys
import time

from confluent_kafka import Producer

PROCESSES, PRODUCERS = 2, int(os.environ.get("PRODUCERS", 550))


def crowd(settings):
    data, producers = os.urandom(900_000), [Producer(json.loads(settings)) for _ in range(PRODUCERS)]
    for producer in producers:
        producer.produce("photos", b"warm")
    assert not any(producer.flush(60) for producer in producers)
    print("connected", flush=True)
    input()
    for producer in producers:
        for _ in range(5):
            producer.produce("photos", data)
    print("sending", flush=True)
    time.sleep(280)


if sys.argv[1:2] == ["crowd"]:
    sys.exit(crowd(*sys.argv[2:]))

from script import CONTROL, children, folder, judge, say  # noqa: E402
from secure_rig import SecureCluster  # noqa: E402


def pools(cluster):
    def used(node):
        return re.search(r'pool_used\{[^}]*kafka_request[^}]*\} (\d+)', cluster.http(node, "GET", "/metrics")[1])
    return {node: int(it[1]) >> 20 if (it := used(node)) else None for node in cluster.ports}


def shows_bug():
    cluster = SecureCluster(folder(), flags=("--lanes", 1, "--shards", 16))
    cluster.must("admin", "set", "--retain-bytes", "256MiB")
    for topic in ("photos", "orders"):
        cluster.must("topic", "create", topic, "--shards", 1)
    bystander, errors = Producer(cluster.kafka(message_timeout_ms=100_000)), []

    def produce():
        began = time.monotonic()
        bystander.produce("orders", b"one small order", on_delivery=lambda error, _: errors.append(error))
        bystander.flush(110)
        say(f"a small record took {time.monotonic() - began:.2f} s; error: {errors[-1]}")
        return time.monotonic() - began

    assert produce() < 5
    command = [sys.executable, __file__, "crowd", json.dumps(cluster.kafka())]
    processes = [subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) for _ in range(PROCESSES)]
    children.extend(processes)
    assert all(it.stdout.readline() for it in processes)
    for process in processes:
        print(file=process.stdin, flush=True)
    for process in processes:
        assert process.stdout.readline()
        process.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
    say("the producers are", "dead" if CONTROL else "frozen")
    # That is for the requests that had wholly arrived.
    time.sleep(15)
    say("MiB held for requests:", pools(cluster), "healthy:", cluster.run("status").returncode == 0)
    return produce() > 5


judge(shows_bug, 175)
