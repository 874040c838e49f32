"""Python's and HTTP's clients notice nothing as lanes split."""

import itertools
import json
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.parse import urlencode
from urllib.request import Request, urlopen

import pytest

import sennit
from conftest import Cluster, running

KEYS = 16
BATCH = 20


@pytest.fixture
def small(tmp_path: Path) -> Iterator[Cluster]:
    with running("dev", "--dir", tmp_path, "--regions", "east", "--nodes", "3", "--lanes", "1"):
        cluster = Cluster(tmp_path)
        cluster.run("status", "--wait", "60")
        yield cluster


def assert_each_once_in_key_order(numbers: list[int], count: int) -> None:
    assert sorted(numbers, key=lambda it: it % KEYS) == sorted(range(count), key=lambda it: it % KEYS)


def grow_during(cluster: Cluster, step: Callable[[int], None]) -> int:
    """Takes steps before, during and after each split. Returns how many."""
    stops, taken = threading.Event(), [0]

    def work() -> None:
        for number in itertools.takewhile(lambda _: not stops.is_set(), itertools.count()):
            step(number)
            taken[0] += 1

    with ThreadPoolExecutor(1) as thread:
        worker = thread.submit(work)

        def let_steps_pass() -> None:
            goal = taken[0] + KEYS
            while taken[0] < goal and not worker.done():
                time.sleep(0.01)

        try:
            for lanes in ["2", "3", "8"]:
                let_steps_pass()
                cluster.run("admin", "grow", "--lanes", lanes, "--yes")
            let_steps_pass()
        finally:
            stops.set()
        worker.result()
    return taken[0]


def test_guards_retries_and_bookmarks_hold_through_splits(small: Cluster) -> None:
    client = small.connect()
    session, topic = client.session(), client.create_topic("ledger", 8)
    sent: list[tuple[str, sennit.Stamp]] = []
    bookmarks: list[str] = []
    read: list[int] = []

    def step(number: int) -> None:
        reader = session.read(topic, start=bookmarks[-1] if bookmarks else "beginning")
        read.extend(int(entry.data) for entry in reader)
        bookmarks.append(reader.bookmark)
        account = topic.key(str(number % KEYS))
        guarded = {"tag": (account, "balance")}
        if number >= KEYS:
            with pytest.raises(sennit.Conflict):
                session.append(account, "stale", unless_changed=bookmarks[number - KEYS], **guarded)
        key = client.new_key()
        stamp = session.append(account, str(number), idempotency_key=key, unless_changed=bookmarks[number], **guarded)
        sent.append((key, stamp))
        earlier = number // 2
        key, stamp = sent[earlier]
        account = topic.key(str(earlier % KEYS))
        again = {"idempotency_key": key, "unless_changed": bookmarks[earlier], "tag": (account, "balance")}
        assert session.append(account, str(earlier), **again) == stamp

    count = grow_during(small, step)
    assert read == list(range(count - 1))
    entries = list(session.read(topic))
    assert [int(entry.data) for entry in entries] == list(range(count))
    assert len({str(entry.stamp).split(".")[2] for entry in entries}) > 4


def test_http_batches_and_pages_hold_through_splits(small: Cluster) -> None:
    address = json.loads(small.run("status", "--json"))["nodes"][0]["http"]

    def ask(method: str, path: str, body: object = None, key: str | None = None, **query: object) -> Any:
        data, headers = json.dumps(body).encode() if body else None, {"Idempotency-Key": key} if key else {}
        request = Request(f"http://{address}/v1/{path}?{urlencode(query)}", data, headers, method=method)
        with urlopen(request, timeout=60) as response:
            return json.load(response)

    def send(batch: int, key: str) -> list[str]:
        entries = [{"key": str(it % KEYS), "data": str(it)} for it in range(batch * BATCH, (batch + 1) * BATCH)]
        return ask("POST", "append/batch", entries, key, topic="orders")["stamps"]

    ask("PUT", "topics/orders", shards=8)
    sent: list[tuple[str, list[str]]] = []
    place: dict[str, str] = {}
    read: list[int] = []

    def step(batch: int) -> None:
        key = ask("POST", "keys")["key"]
        sent.append((key, send(batch, key)))
        key, stamps = sent[batch // 2]
        assert send(batch // 2, key) == stamps
        page = {"at_end": False}
        while not page["at_end"]:
            page = ask("GET", "read", topic="orders", limit=7, **place)
            place["bookmark"] = page["bookmark"]
            read.extend(int(entry["data"]) for entry in page["entries"])

    count = grow_during(small, step) * BATCH
    assert_each_once_in_key_order(read, count)
    assert len({stamp.split(".")[2] for _, stamps in sent for stamp in stamps}) > 4
