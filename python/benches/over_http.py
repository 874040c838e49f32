"""Measures HTTP's batches and large reads, and large and many groups. It needs a running `dev` cluster.

Usage: over_http.py path/to/sennit [batches] [reads] [members] [groups]
"""

import http.client
import json
import random
import subprocess
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Any

SECONDS = 3
MEMBERS = 256


def command(*words: str, feed: bytes | None = None, output: int = subprocess.PIPE) -> bytes:
    return subprocess.run([sys.argv[1], *words], input=feed, stdout=output, check=True).stdout


NODES = [node["http"] for node in json.loads(command("status", "--json"))["nodes"] if node["region"] == "east"]


class Connection(http.client.HTTPConnection):
    def call(self, method: str, path: str, body: bytes = b"", key: str | None = None) -> bytes:
        self.request(method, f"/v1/{path}", body, {"Idempotency-Key": key} if key else {})
        response = self.getresponse()
        answer = response.read()
        assert response.status == 200, answer
        return answer

    def json(self, method: str, path: str) -> Any:
        return json.loads(self.call(method, path))


def new_topic(shards: int) -> str:
    name = f"bench-{uuid.uuid4()}"
    command("topic", "create", name, "--shards", str(shards))
    return name


def append_batches(entries: int, is_keyed: bool) -> None:
    topic = new_topic(16)
    entry = {"headers": {"trace": "4bf92f35"}, "data": "x" * 180}
    body = json.dumps([entry | {"key": str(int(10_000 * random.random() ** 3))} for _ in range(entries)]).encode()
    began = time.monotonic()

    def work(_: int) -> int:
        connection, appended = Connection(NODES[0]), 0
        while time.monotonic() - began < SECONDS:
            connection.call("POST", f"append/batch?topic={topic}", body, f"undated:{uuid.uuid4()}" if is_keyed else None)
            appended += entries
        return appended

    with ThreadPoolExecutor(16) as pool:
        appended = sum(pool.map(work, range(16)))
    rate = appended / (time.monotonic() - began)
    assert Connection(NODES[0]).json("GET", f"topics/{topic}")["entries"] == appended
    print(f"batches of {entries}{', under a key' if is_keyed else ''}: {rate:.0f} entries a second through one node")
    command("topic", "delete", topic, "--yes")


def batches() -> None:
    for entries, is_keyed in [(1000, False), (1000, True), (100, False)]:
        append_batches(entries, is_keyed)


def reads() -> None:
    """Reads 200 MB in entries of 100 KB. Only the end of each page is parsed."""
    document = json.dumps([{"sku": f"item-{it}", "note": "a" * 30, "price": it} for it in range(2000)]).encode()
    for kind, data in [("text", b"x" * 100_000), ("JSON", document[:100_000]), ("binary", random.randbytes(100_000))]:
        topic, connection = new_topic(4), Connection(NODES[0])
        command("append", "--topic", topic, feed=b"".join(b"%d%b\n" % (it, data.replace(b"\n", b" ")) for it in range(2000)))
        began = time.monotonic()
        command("read", "--topic", topic, output=subprocess.DEVNULL)
        native, began = time.monotonic() - began, time.monotonic()
        end: dict[str, Any] = {"bookmark": "beginning", "at_end": False}
        received = 0
        while not end["at_end"]:
            page = connection.call("GET", f"read?topic={topic}&start={end['bookmark']}")
            end, received = json.loads(b"{" + page[page.rindex(b'"bookmark"') :]), received + len(page)
        assert received > 200e6
        print(f"{kind}: {200 / (time.monotonic() - began):.0f} MB/s over HTTP, and {200 / native:.0f} by `sennit read`")
        command("topic", "delete", topic, "--yes")


def members() -> None:
    topic, began = new_topic(MEMBERS), time.monotonic()

    def join(index: int) -> tuple[Connection, str]:
        connection = Connection(NODES[index % len(NODES)])
        joined = connection.json("POST", f"groups/{topic}/members?topic={topic}&order=per-key&max_idle_ms=60000")
        return connection, f"groups/{topic}/members/{joined['member']}"

    with ThreadPoolExecutor(MEMBERS) as pool:
        joined, connection = list(pool.map(join, range(MEMBERS))), Connection(NODES[0])
        while sum(bool(it["shards"]) for it in connection.json("GET", f"groups/{topic}")["members"]) < MEMBERS:
            time.sleep(0.05)
        print(f"{MEMBERS} members formed a group in {time.monotonic() - began:.2f} s")
        list(pool.map(lambda it: it[0].call("DELETE", it[1]), joined))


def groups() -> None:
    topic = new_topic(8)
    command("append", "--topic", topic, feed=b"".join(b"%d\n" % it for it in range(10_000)))

    def create(index: int) -> None:
        connection, path = Connection(NODES[index % len(NODES)]), f"groups/{topic}-{index}/members"
        connection.call("DELETE", f"{path}/{connection.json('POST', f'{path}?topic={topic}')['member']}")

    with ThreadPoolExecutor(64) as pool:
        list(pool.map(create, range(1000)))
    began = time.monotonic()
    described = command("group", "describe", "--all", "--json").splitlines()
    print(f"{len(described)} groups were described in {time.monotonic() - began:.2f} s")


if __name__ == "__main__":
    for part in [batches, reads, members, groups]:
        if part.__name__ in sys.argv[2:] or not sys.argv[2:]:
            part()
