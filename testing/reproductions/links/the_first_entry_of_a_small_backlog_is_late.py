"""Two regions of three nodes are 150 ms apart, as in the brief, with no limit on bandwidth, no loss, and cores to spare.
In each of five splits of 4 s, east appends 60 MB.

The bug: far reads its first entry over a second after the heal.
The promise: 9, "remote entries flow again within 1 s of a heal". Its limits excuse only a slow link or a machine short of CPU.
The cause, from reading: every connection is new after a split (crates/node/src/peer/dial.rs), so TCP, TLS and the pull take 0.6 s.
Every lane's first epoch must then cross in TCP's slow start and in a first window of 96 KiB for the whole region
(crates/protocol/src/ship/inflow.rs:29), and each step of either takes a round trip. A relay on loopback has no slow start.

With `control`, east appends 10 KB in each split.
"""
import os
import time
from script import CONTROL, background, judge, say, wait_until
from wan_rig import WanCluster

ENTRIES, SPLIT_S = 100 if CONTROL else 6_000, 4


def shows_bug():
    cluster = WanCluster({"east": 3, "far": 3}, "--shards", 40).deploy()
    session, arrivals, delays = cluster.connect("east").session(), [], []
    background(lambda: [arrivals.append(time.monotonic()) for _ in cluster.connect("far").session().read(list(range(40)), follow=True)])
    for _ in range(5):
        time.sleep(3)
        cluster.split()
        time.sleep(0.2)
        arrivals.clear()
        began, pending = time.monotonic(), []
        for n in range(ENTRIES):
            pending.append(session.submit(n % 40, os.urandom(100 if CONTROL else 10_000)))
            time.sleep(max(0, began + SPLIT_S * n / ENTRIES - time.monotonic()))
        for each in pending:
            each.result()
        cluster.heal()
        healed = time.monotonic()
        assert wait_until(lambda: len(arrivals) == ENTRIES, 20)
        delays.append(arrivals[0] - healed)
        say(f"the first entry came {delays[-1]:.2f} s after the heal, and the last {arrivals[-1] - healed:.2f} s")
    return sorted(delays)[2] > 1


judge(shows_bug, 120)
