"""Many clients with one large atomic append each flood a region with resends, and it does under half of its peak.

800 clients each keep one atomic append of 1 MB in flight. The network then carries 60 times the bytes that are acknowledged, where
six clients need 6 times. The nodes spend their cores on copies that they throw away, and many appends end as unknown after 30 s.
It recovers once the clients stop.

It breaks "if appends alone are too much, it slows the clients that send them" (docs/FLOW_CONTROL.md), and the target of 85% of the
peak under overload (docs/PERFORMANCE.md).

Cause: a head whose queue has 32 MiB receives the whole append and answers `Retry` (crates/protocol/src/lane/head/append.rs:488).
The client sends it all again after a wait that stops growing at 128 ms, or after its last latency
(crates/client/src/machine/append/in_flight.rs:278). A window cannot fall below one append, so nothing slows a crowd.

The control has twelve clients.
"""
import asyncio
import os
import time

import sennit.aio
from script import CONTROL, folder, judge, say
from secure_rig import SecureCluster

ENTRY_BYTES, WIDTH = int(os.environ.get("ENTRY_BYTES", 1_000_000)), int(os.environ.get("WIDTH", 2))
FEW, MANY = 6, int(os.environ.get("MANY", 800))
NODE_CORES, SECONDS = int(os.environ.get("NODE_CORES", 2)), int(os.environ.get("SECONDS_EACH", 20))


def ticks(pids):
    return [sum(map(int, open(f"/proc/{it}/stat").read().split()[13:15])) for it in pids]


def loopback_bytes():
    return next(int(it.split()[1]) for it in open("/proc/net/dev") if it.split()[0] == "lo:")


async def load(cluster, token, writers, seconds):
    """Each writer is a client with one append in flight. Returns the rate of acknowledgements, and a bystander's worst wait."""
    def connect(token):
        return sennit.aio.connect(cluster.file, region="east", token=token, connect_timeout=30)
    clients = [await connect(cluster.token) for _ in range(writers)]
    bystander, data, done, failed, waits = (await connect(token)).session(), os.urandom(ENTRY_BYTES), [], [], [0.0]
    began = time.monotonic()
    start, end = began + 3, began + seconds

    async def write(session, shards, data, pause):
        while (sent := time.monotonic()) < end:
            try:
                await session.append(shards, data)
                done.extend([] if pause else [time.monotonic()])
            except sennit.SennitError as error:
                failed.append(repr(error)[:70])
                await asyncio.sleep(0.5)
            waits.extend([time.monotonic() - sent] if pause else [])
            await asyncio.sleep(pause)

    tasks = [asyncio.create_task(write(it.session(), [n % 60 + k for k in range(WIDTH)], data, 0)) for n, it in enumerate(clients)]
    tasks.append(asyncio.create_task(write(bystander, [90, 91], b"small", 0.1)))
    await asyncio.sleep(3)
    pids = [it.pid for it in cluster.processes.values()] + [os.getpid()]
    before, sent = ticks(pids), loopback_bytes()
    await asyncio.sleep(end - time.monotonic())
    cpu, sent = [round((b - a) / (end - start)) for a, b in zip(before, ticks(pids), strict=False)], loopback_bytes() - sent
    await asyncio.gather(*tasks)
    count = sum(start <= it < end for it in done)
    say(
        f"{writers} writers: {count / (end - start):.0f} appends a second, {sent / max(count, 1) / ENTRY_BYTES:.1f} times their size on the network;",
        f"% of a core: nodes {cpu[:-1]}, clients {cpu[-1]}; another token's small append waited up to {max(waits):.1f} s;",
        f"drained in {time.monotonic() - end:.1f} s; {len(failed)} failed {set(failed) or ''}",
    )
    return count / (end - start)


def shows_bug():
    cores = sorted(os.sched_getaffinity(0))
    assert len(cores) > NODE_CORES, "the clients need cores of their own"
    os.sched_setaffinity(0, cores[:NODE_CORES])
    cluster = SecureCluster(folder(), flags=("--shards", 99, "--retain-bytes", "64MiB"), memory_mib=3000, config='storage.max_bytes="3GiB"')
    os.sched_setaffinity(0, cores[NODE_CORES:])
    token = cluster.add_token("shop", "--append", "all")
    peak = asyncio.run(load(cluster, token, FEW, 9))
    crowded = asyncio.run(load(cluster, token, 2 * FEW if CONTROL else MANY, SECONDS))
    after = asyncio.run(load(cluster, token, FEW, 9))
    assert not cluster.dead()
    return crowded < 0.5 * min(peak, after)


judge(shows_bug, 160)
