"""A token floods each port in turn with appends, and then with reads, while another appends one entry at a time.

The flood must get its quota to within a tenth, lose nothing and move no lane. The other's p99 must rise by under a half, over
that of the quiet times before and after. That needs a quiet machine, so this script is not listed. The control has no quota.
"""
import base64
import http.client
import multiprocessing
import os
import struct
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from script import CONTROL, main, say
from secure_kafka import Kafka, array, batch, record, string
from secure_rig import SecureCluster

RATE, ENTRY_BYTES, SECONDS, CONNECTIONS = 2_000_000, 20_000, 6, 10
# Half a second's worth may have been saved up.
ENTRIES = RATE * (2 * SECONDS + 1) // 2 // ENTRY_BYTES
ENTRY = base64.b64encode(os.urandom(ENTRY_BYTES * 3 // 4))
BATCH = batch([record(ENTRY)])


def call_http(cluster: SecureCluster, token: str, method: str, path: str, body: bytes | None, times: int) -> int:
    connection = http.client.HTTPSConnection("127.0.0.1", cluster.ports["east-1"] + 1000, context=cluster.tls)
    received = 0
    for _ in range(times):
        connection.request(method, path, body, {"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        received += len(response.read())
        assert response.status == 200
    return received


# Each flood returns how many bytes it moved.


def append_natively(cluster: SecureCluster, token: str) -> int:
    lines = (base64.b64encode(os.urandom(ENTRY_BYTES * 3 // 4)).decode() for _ in range(ENTRIES))
    cluster.must("append", "--topic", "native", token=token, input="\n".join(lines))
    return ENTRIES * ENTRY_BYTES


def append_by_http(cluster: SecureCluster, token: str) -> int:
    send = partial(call_http, cluster, token, "POST", "/v1/append?topic=http", ENTRY)
    list(ThreadPoolExecutor(CONNECTIONS).map(send, [ENTRIES // CONNECTIONS] * CONNECTIONS))
    return ENTRIES * ENTRY_BYTES


def append_by_kafka(cluster: SecureCluster, token: str) -> int:
    def send(times: int) -> None:
        producer = Kafka(cluster, "east-1", token)
        for _ in range(times):
            producer.begin_produce("kafka", BATCH)
        assert not any(producer.finish_produce() for _ in range(times))

    list(ThreadPoolExecutor(CONNECTIONS).map(send, [ENTRIES // CONNECTIONS] * CONNECTIONS))
    return ENTRIES * ENTRY_BYTES


def read_natively(cluster: SecureCluster, token: str) -> int:
    """It is from one node, since the region has no other."""
    return len(cluster.must("read", "--topic", "native", token=token))


def read_by_http(cluster: SecureCluster, token: str) -> int:
    read = partial(call_http, cluster, token, "GET", f"/v1/read?topic=http&limit={ENTRIES // CONNECTIONS}", None)
    return sum(ThreadPoolExecutor(CONNECTIONS).map(read, [1] * CONNECTIONS))


def read_by_kafka(cluster: SecureCluster, token: str) -> int:
    def read(_: int) -> int:
        consumer, received = Kafka(cluster, "east-1", token), 0
        partitions = array([string("kafka") + array([struct.pack(">iqi", 0, 0, 1 << 20)])])
        while received < ENTRIES * ENTRY_BYTES // CONNECTIONS:
            received += len(consumer.call(1, 4, struct.pack(">iiiib", -1, 500, 1, 1 << 20, 0) + partitions).getvalue())
        return received

    return sum(ThreadPoolExecutor(CONNECTIONS).map(read, range(CONNECTIONS)))


def case(folder: Path) -> list[str]:
    cluster = SecureCluster(folder, {"east": 1})
    for topic in "orders", "native", "http", "kafka":
        cluster.must("topic", "create", topic, "--shards", 1)
    hog, shop = cluster.add_token("hog", "--append", "all", "--read", "all"), cluster.add_token("shop", "--append", "orders")
    if not CONTROL:
        cluster.must("token", "quota", "hog", "--append", RATE, "--read", RATE)
        cluster.must("status", "--wait", 10)
    producer, small, faults = Kafka(cluster, "east-1", shop), batch([record(b"order")]), []

    def waits_ms(goes_on: Callable[[], bool]) -> list[float]:
        waits = []
        while goes_on():
            began = time.monotonic()
            assert producer.produce("orders", small) == 0
            waits.append(1000 * (time.monotonic() - began))
            time.sleep(0.002)
        return waits

    def quiet_waits_ms() -> list[float]:
        end = time.monotonic() + SECONDS / 2
        return waits_ms(lambda: time.monotonic() < end)

    def p99(waits: list[float]) -> float:
        return sorted(waits)[len(waits) * 99 // 100]

    before, moves = quiet_waits_ms(), cluster.log("east-1").read_text(errors="replace").count("placing a lane")
    for flood in append_natively, append_by_http, append_by_kafka, read_natively, read_by_http, read_by_kafka:
        moved = multiprocessing.RawValue("q")
        run = lambda flood=flood, moved=moved: setattr(moved, "value", flood(cluster, hog))  # noqa: E731
        flooder, began = multiprocessing.get_context("fork").Process(target=run, daemon=True), time.monotonic()
        flooder.start()
        beside = p99(waits_ms(flooder.is_alive))
        rate, after = (moved.value - RATE / 2) / (time.monotonic() - began), quiet_waits_ms()
        alone, before = p99(before + after), after
        say(f"{flood.__name__}: {rate / RATE:.0%} of its quota. The other's p99 was {beside:.1f} ms, and {alone:.1f} alone")
        faults += [f"{flood.__name__} was not held to its quota"] * (abs(rate / RATE - 1) > 0.1)
        faults += [f"{flood.__name__} slowed another token"] * (beside > 1.5 * alone)
    for topic in "native", "http", "kafka":
        faults += [f"{topic} has other entries"] * (len(cluster.must("read", "--topic", topic).splitlines()) != ENTRIES)
    return faults + ["a lane moved"] * (cluster.log("east-1").read_text(errors="replace").count("placing a lane") > moves)


main(case)
