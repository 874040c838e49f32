"""A large group that was keeping up falls behind for good, after some of its members have paused for five seconds.

400 members in four processes share two cores, of which they use about half, and process 200 entries a second with no lag. The nodes
have another core. One process is stopped for 5 s, and then goes on. From then on the members use both cores, and the lag
does not fall back. No entry is processed twice.

It breaks a group's limit of 2,048 members, and the handover within 5 s (docs/GROUPS.md, Rebalancing). docs/reference/limits.md
warns that a group of 256 is costly and slow to form, but not that one which has formed can fail to come back.

Cause, from reading: a member passes over the group's log only after 700 ms without news
(crates/client/src/machine/group/leader.rs, `handle_digest`). Otherwise each reads every other's heartbeats and commits, and the work
grows as the square of the size. Members that are late with that count as dead after 3 s, and join again. Each such plan is news.

The control pauses nothing.
"""
import asyncio
import collections
import os
import signal
import subprocess
import sys
import time

import sennit.aio

PROCESSES, EACH, PER_S = 4, int(os.environ.get("EACH", 100)), 200
WATCH_S = int(os.environ.get("WATCH_S", 60))


async def crowd(file, token):
    async def member():
        client = await sennit.aio.connect(file, region="east", token=token, connect_timeout=60)
        orders, invoices = await client.topic("orders"), await client.topic("invoices")
        joined = await client.session().join_group("billing", orders, order="per-key")

        async def bill(entries):
            return sennit.Output(invoices.key(entries[0].data), b" ".join(it.data for it in entries))

        return asyncio.create_task(joined.process_batches(bill))

    tasks = await asyncio.gather(*(member() for _ in range(EACH)))
    print("joined", flush=True)
    await asyncio.gather(*tasks)


if sys.argv[1:2] == ["crowd"]:
    sys.exit(asyncio.run(crowd(*sys.argv[2:])))

from script import CONTROL, background, children, folder, judge, say  # noqa: E402
from secure_rig import SecureCluster  # noqa: E402


def ticks(processes):
    return sum(sum(map(int, open(f"/proc/{it.pid}/stat").read().split()[13:15])) for it in processes)


def shows_bug():
    cores = sorted(os.sched_getaffinity(0))
    assert len(cores) >= 3, "the members need cores of their own"
    os.sched_setaffinity(0, cores[:1])
    cluster = SecureCluster(folder(), flags=("--shards", 16))
    client = cluster.connect()
    orders, invoices = client.create_topic("orders", PROCESSES * EACH), client.create_topic("invoices", 8)
    sent, billed = [0], collections.Counter()
    words, pin = [sys.executable, __file__, "crowd", str(cluster.file), cluster.token], lambda: os.sched_setaffinity(0, cores[1:3])
    crowds = [subprocess.Popen(words, stdout=subprocess.PIPE, text=True, preexec_fn=pin) for _ in range(PROCESSES)]
    children.extend(crowds)
    assert all(it.stdout.readline() for it in crowds)

    def write():
        session, began = client.session(), time.monotonic()
        while True:
            while sent[0] < (time.monotonic() - began) * PER_S:
                session.submit(orders.key(str(sent[0])), str(sent[0]))
                sent[0] += 1
            time.sleep(0.02)

    def watch():
        before = ticks(crowds)
        time.sleep(4)
        lag, cpu = sent[0] - len(billed), (ticks(crowds) - before) // 4
        say(f"lag {lag} entries; the members use {cpu}% of a core; {billed.total() - len(billed)} were billed twice")
        assert all(it.poll() is None for it in crowds)
        return lag < PER_S and cpu < 150

    assert any(watch() for _ in range(12)), "the group did not form"
    background(lambda: [billed.update(it.data.split()) for it in client.session().read(invoices, follow=True)])
    background(write)
    assert watch() and watch(), "the group does not keep up"
    if not CONTROL:
        say("one process pauses for 5 s")
        crowds[0].send_signal(signal.SIGSTOP)
        time.sleep(5)
        crowds[0].send_signal(signal.SIGCONT)
    outcomes = [watch() for _ in range(WATCH_S // 4)]
    return not any(outcomes[-3:]) and sent[0] - len(billed) > 2 * PER_S


judge(shows_bug, 110 + WATCH_S)
