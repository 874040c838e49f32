"""With no retention, a node that restarts in a split forgets its backlog, so the disks fill too far for the heal (PROMISES.md, "Splits").

Two regions with disks of 256 MiB are split, and each appends until it is refused. Their nodes restart one by one, twice, and the
writers go on. After the heal, each region must get the other's entries with no operator.
With `flap`, the link instead returns for a moment. With --control nothing happens in the split. With `age`, entries are kept for 7 days.
"""
import os
import signal
import sys
import time

import sennit
from deployment_rig import Deployment
from script import background, main, say, wait_until

QUOTA, REGIONS = '[storage]\nmax_bytes = "256MiB"\n', ("east", "far")


def case(folder):
    flags = ("--lanes", 2, "--shards", 16, *["--retain-age", "7d"] * ("age" in sys.argv))
    cluster = Deployment(folder, dict.fromkeys(REGIONS, 3), flags, config=QUOTA, relayed=True).deploy()
    stored = dict.fromkeys(REGIONS, 0)

    def fill(region):
        session, refusals = cluster.connect(region, connect_timeout=20).session(), 0
        while refusals < 4:
            try:
                session.append(stored[region] % 4, os.urandom(250_000))
                stored[region] += 1
                time.sleep(0.005)
            except sennit.SennitError:
                refusals += 1
                time.sleep(0.3)

    def readable(region):
        return sum(1 for _ in cluster.connect(region).session().read([0, 1, 2, 3]))

    cluster.cut(REGIONS)
    time.sleep(4)
    for turn in range(3):
        if turn and "flap" in sys.argv:
            cluster.limit_links(500_000)
            cluster.cut()
            time.sleep(3)
            cluster.cut(REGIONS)
            time.sleep(4)
        elif turn and not {"control", "--control"} & set(sys.argv):
            for pair in zip(*map(cluster.nodes, REGIONS), strict=True):
                cluster.stop(*pair, how=signal.SIGTERM)
                cluster.start(*pair)
                time.sleep(1.5)
        for thread in [background(fill, region) for region in REGIONS]:
            thread.join()
        say("MB acknowledged in the split:", {region: count // 4 for region, count in stored.items()})
    cluster.limit_links(0)
    cluster.cut()
    total = sum(stored.values())
    if wait_until(lambda: all(readable(region) == total for region in REGIONS), 20):
        return []
    say(cluster.run("status").stdout)
    for region in REGIONS:
        cluster.show("append", "--region", region, "--shard", 1, "small")
    return [f"20 s after the heal, {region} has {readable(region)} of {total} entries" for region in REGIONS]


main(case)
