"""One session's asyncio appends to one key are stored out of the order in which they began, with no fault and no error.

A task is started for each of 300 versions of a document of 100 KB, in order, as `asyncio.gather(*(session.append(...)))` does.
All are acknowledged, but they are stored shuffled, so a reader ends with an old version. Below the lane's room the same code
always keeps the order, so tests pass. With `raise` the entries are tiny, and the topic's count of shards is raised meanwhile.
With `control` they are tiny, and nothing is raised.

Promise: 2, "Single-shard appends that a session pipelines to one shard keep their order" (line 22); TOPICS.md, "Each key keeps its
order, even among appends in flight". No page says that this holds only if each `submit` is awaited before the next begins.
Cause: a call that finds no room, or a raise under way, has no place in any queue. It is tried again when it is woken
(crates/client/src/shared.rs:204), a newer call may take the room first, and `release_in` even moves the oldest waiter to the back
(crates/client/src/machine/append/budget.rs:129).
"""
import asyncio
import itertools
import sys

import sennit.aio
from dev_rig import DevCluster
from script import CONTROL, judge, say

RAISE = "raise" in sys.argv[1:]


async def versions(cluster):
    client = await sennit.aio.connect(cluster.file, region="east")
    documents, session = await client.create_topic("documents", 2), client.session()
    padding, appends = b"." * (0 if RAISE or CONTROL else 100_000), []

    async def raise_count():
        for count in (4, 8, 16, 32):
            await asyncio.sleep(0.3)
            await client.resize_topic("documents", count)

    raising = asyncio.create_task(raise_count() if RAISE and not CONTROL else asyncio.sleep(0))
    for version in range(2000 if RAISE else 300):
        appends.append(asyncio.create_task(session.append(documents, b"%08d" % version + padding, key="ann")))
        if RAISE:
            await asyncio.sleep(0.001)
    await asyncio.gather(raising, *appends)
    stored = [int(entry.data[:8]) async for entry in await session.read(documents)]
    assert sorted(stored) == list(range(len(appends)))
    return stored


def case():
    with DevCluster(lanes=3) as cluster:
        stored = asyncio.run(versions(cluster))
        backwards = [pair for pair in itertools.pairwise(stored) if pair[0] > pair[1]]
        say(f"the last of {len(stored)} is version {stored[-1]}; the order goes backwards {len(backwards)} times: {backwards[:5]}")
        return bool(backwards)


judge(case, seconds=120)
