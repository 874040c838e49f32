"""Measures pipelined appends from one Python thread, and checks that every one of them reads back.

It uses the cluster that `sennit.connect()` finds. Nothing else should be appending to it.
"""

import argparse
import asyncio
import os
import time
from collections import deque

import sennit
import sennit.aio

IN_FLIGHT = 20_000


def append_blocking(count: int, data: bytes) -> None:
    client = sennit.connect()
    session, shards, window = client.session(), len(client.shards), deque[sennit.Pending]()
    for number in range(count):
        window.append(session.submit(number % shards, data))
        if len(window) > IN_FLIGHT:
            window.popleft().result()
    for pending in window:
        pending.result()


async def append_with_asyncio(count: int, data: bytes) -> None:
    client = await sennit.aio.connect()
    session, shards, window = client.session(), len(client.shards), deque[sennit.aio.Pending]()
    for number in range(count):
        window.append(await session.submit(number % shards, data))
        if len(window) > IN_FLIGHT:
            await window.popleft()
    for pending in window:
        await pending


def measure(name: str, count: int, size: int) -> None:
    client, data = sennit.connect(), os.urandom(size)
    start = client.session().read(client.shards, start="end").bookmark
    began = time.perf_counter()
    if name == "asyncio":
        asyncio.run(append_with_asyncio(count, data))
    else:
        append_blocking(count, data)
    appended = time.perf_counter()
    found = sum(entry.data == data for entry in client.session().read(client.shards, start=start))
    read = time.perf_counter()
    if found != count:
        raise SystemExit(f"{count} appends were acknowledged, but {found} were read back")
    print(f"{name}: {count / (appended - began):,.0f} appends a second", end="; ")
    print(f"read back at {count / (read - appended):,.0f} a second")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=2_000_000, help="how many appends in each style")
    parser.add_argument("--size", type=int, default=200, help="the bytes in each")
    arguments = parser.parse_args()
    for style in ("blocking", "asyncio"):
        measure(style, arguments.count, arguments.size)
