"""The promise: "A region that joins later gets each entry that any living region has left untrimmed, and waits for them all" (PROMISES.md).

East trims a shard. Far is then replaced by south, which gets the entries from it. North is added while south is down for some
seconds. North must get the entries once south is back. With `control`, south stays up.
"""
import os
import shutil
import time

from deployment_rig import Deployment
from script import CONTROL, main, say, wait_until


def case(folder):
    config = '[storage]\ncompact_after = "2s"\n'
    cluster = Deployment(folder, {"east": 3, "far": 3}, ("--lanes", 1, "--shards", 4), config=config).deploy()

    def count(region):
        return len(list(cluster.connect(region, connect_timeout=30).session().read(1, start="oldest")))

    east = cluster.connect("east").session()
    for _ in range(100):
        east.append(1, os.urandom(4000))
    reader = east.read(1)
    assert len(list(reader)) == 100
    east.trim(1, reader.bookmark)
    time.sleep(9)
    cluster.add_region("south", cluster.nodes())
    cluster.must("status", "--wait", 30)
    assert wait_until(lambda: count("south") == 100, 15)
    cluster.must("admin", "retire", "far", "--yes")
    cluster.stop(*cluster.nodes("far"))

    old, before = cluster.running(), shutil.copy(cluster.file, cluster.home / "before.toml")
    north = [cluster.add_node("north") for _ in range(3)]
    cluster.install(*north)
    cluster.start(*north)
    cluster.roll(old, file=before)
    down = [] if CONTROL else cluster.nodes("south")
    cluster.kill(*down)
    cluster.must("admin", "found", "--region", "north", "--yes", "--timeout", "8s")
    time.sleep(6)
    cluster.start(*down)
    cluster.must("status", "--wait", 30)
    wait_until(lambda: count("north") == 100, 8)
    counts = {region: count(region) for region in ("east", "south", "north")}
    say(counts)
    assert counts["south"] == 100
    return [f"north has {counts['north']} of the 100 entries that south keeps"] * (counts["north"] < 100)


main(case)
