"""Measures the updates a second of one state machine, from threads and from tasks. It needs a running cluster."""

import asyncio
import random
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import sennit
import sennit.aio

SECONDS = 3
KEYS = 10_000

Counts = dict[str, int]


def apply(counts: Counts, entry: sennit.Entry) -> None:
    counts[(entry.key or b"").decode()] = int(entry.data)


def increment() -> tuple[str, Callable[[Counts], str]]:
    key = str(int(KEYS * random.random() ** 1.2))
    return key, lambda counts: str(counts.get(key, 0) + 1)


def report(callers: str, updates: int, counts: Counts, began: float) -> None:
    assert updates == sum(counts.values()), "an update was lost or repeated"
    print(f"{callers}: {updates / (time.monotonic() - began):.0f} updates a second")


def from_threads(threads: int) -> None:
    client, name = sennit.connect(), f"bench-{uuid.uuid4()}"
    machine = client.session().state_machine(name, client.create_topic(name, 8), Counts(), apply, home=client.region)
    began = time.monotonic()

    def work(_: int) -> int:
        updates = 0
        while time.monotonic() - began < SECONDS:
            updates += machine.update(*increment()) is not None
        return updates

    with ThreadPoolExecutor(threads) as pool:
        report(f"{threads} threads", sum(pool.map(work, range(threads))), machine.state, began)


async def from_tasks(tasks: int) -> None:
    client, name = await sennit.aio.connect(), f"bench-{uuid.uuid4()}"
    machine = await client.session().state_machine(name, await client.create_topic(name, 8), Counts(), apply, home=client.region)
    began = time.monotonic()

    async def work() -> int:
        updates = 0
        while time.monotonic() - began < SECONDS:
            updates += await machine.update(*increment()) is not None
        return updates

    report(f"{tasks} tasks", sum(await asyncio.gather(*(work() for _ in range(tasks)))), machine.state, began)


if __name__ == "__main__":
    from_threads(1)
    from_threads(256)
    asyncio.run(from_tasks(512))
