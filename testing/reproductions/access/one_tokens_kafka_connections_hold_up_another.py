"""A token with no grants fetches from thousands of topics, again and again, on 200 connections to one broker.

The bug: each connection has a turn of its own, so another token's append waits behind all of them. The wait is counted in the first
token's answers, so that the verdict is the same on a fast machine. The control asks as fast as it can on one connection.
"""
import contextlib
import os
import statistics
import time

from largest_requests import KAFKA
from script import CONTROL, background, main, say
from secure_kafka import Kafka, batch, record
from secure_rig import SecureCluster

CONNECTIONS, TOPICS, APPENDS = 200, 2000, 5


def case(folder):
    # On four cores or fewer a broker has two threads, so the machine's size does not matter.
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
    cluster = SecureCluster(folder, {"east": 1})
    cluster.must("topic", "create", "orders", "--shards", 1)
    stranger, shop = cluster.add_token("stranger"), cluster.add_token("shop", "--append", "orders")
    request, answers = KAFKA["Fetch, topics"](TOPICS), []
    producer = Kafka(cluster, "east-1", shop, timeout=100)
    assert producer.produce("orders", batch([record(b"first")])) == 0

    def ask(client):
        with contextlib.suppress(OSError):
            while True:
                client.call(*request)
                answers.append(client)

    clients = [Kafka(cluster, "east-1", stranger, timeout=100) for _ in range(1 if CONTROL else CONNECTIONS)]
    askers = [background(ask, it) for it in clients]
    while len(answers) < CONNECTIONS and all(it.is_alive() for it in askers):
        time.sleep(0.05)
    waits = []
    for _ in range(APPENDS):
        began, answered = time.monotonic(), len(answers)
        assert producer.produce("orders", batch([record(b"next")])) == 0
        waits.append(len(answers) - answered)
        say(f"an append took {time.monotonic() - began:.2f} s, in which the stranger got {waits[-1]} answers")
    assert all(it.is_alive() for it in askers) and not cluster.dead()
    usual = statistics.median(waits)
    return [f"an append usually waited for {usual} costly requests of one other token"] * (usual >= CONNECTIONS / 4)


main(case, seconds=120)
