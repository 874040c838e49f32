"""After a split that used under half of its share of the disks, the *other* region's disks fill, and it refuses its own appends.

Only east appends JSON in the split. Its nodes compact that as usual. At the heal it is shipped uncompressed, at several times
its size on east's disks, and far writes it so. Far's disks fill again and again until compaction has caught up. Meanwhile far, whose disks were empty, answers
"a replica's disk is full" to appends. It should go on appending: the share exists to keep room for the backlog.
(The brief's promise 5 and its "local readers must keep going"; P8, P9 and "Splits" in the promises' limits.)

Cause: the share is weighed by what the backlog takes on the source's disk, compacted (`in_split.min(store.backlog_bytes())` in
crates/protocol/src/context/disk_quota.rs, `backlog_bytes`). But a pack holds records expanded (crates/storage/src/job/compact.rs:248), and they are shipped and logged
so. Copies may then take a disk past the point at which it refuses appends.

The control heals before anything is compacted, so the records travel as their head compressed them.
"""

import json
import random
import time

import sennit
from script import CONTROL, background, folder, judge, say, wait_until
from split_rig import SplitCluster

ENTRIES = 16_000
chance = random.Random(1)


def order():
    return {
        "order": chance.randrange(10**6),
        "status": chance.choice(["open", "filled", "cancelled"]),
        "seller": f"seller-{chance.randrange(50)}",
        "currency": "EUR",
        "warehouse": "north-1",
        "flags": {"gift": False, "express": False, "insured": False},
    }


def shows_bug():
    config = '[storage]\nmax_bytes = "256MiB"\n' + ('compact_after = "10m"\n' if CONTROL else "")
    cluster = SplitCluster(folder(), {"east": 3, "far": 3}, lanes=3, config=config).deploy()
    def used(node):
        return sum(it.stat().st_size for it in cluster.data(node).iterdir() if "ballast" not in it.name) >> 20
    east, far = cluster.connect("east").session(), cluster.connect("far").session()
    documents = [json.dumps([order() for _ in range(200)]).encode() for _ in range(1000)]
    cluster.split(("east", "far"))
    time.sleep(2)
    for first in range(0, ENTRIES, 100):
        for pending in [east.submit(n % 6, documents[n % 1000]) for n in range(first, first + 100)]:
            pending.result()
    east.append(7, "last")
    say(f"east has appended {ENTRIES * len(documents[0]) >> 20} MiB, which take {used('east-1')} MiB")
    time.sleep(50)
    say(f"at the heal, east-1 uses {used('east-1')} MiB and far-1 {used('far-1')} MiB, of 256")
    outcomes = []

    def probe():
        for _ in range(1500):
            try:
                far.append(8, "local")
                outcomes.append((time.monotonic(), None))
            except sennit.SennitError as error:
                outcomes.append((time.monotonic(), error))
            time.sleep(0.05)

    background(probe)
    time.sleep(1)
    assert outcomes and not any(error for _, error in outcomes)
    cluster.heal()
    healed = time.monotonic()
    has_all = wait_until(lambda: list(far.read([7])), 70, 0.3)
    say(f"far had the backlog after {time.monotonic() - healed:.1f} s" if has_all else "far never had the backlog")
    time.sleep(2)
    failed = [it for it in outcomes if it[1]]
    if failed:
        say(f"{len(failed)} of far's appends failed, from {failed[0][0] - healed:.1f} to {failed[-1][0] - healed:.1f} s:", failed[0][1])
    return failed or not has_all


judge(shows_bug, 175)
