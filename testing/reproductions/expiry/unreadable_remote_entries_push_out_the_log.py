"""`retain_bytes` counts remote entries that are copied but cannot be admitted, so a healthy region deletes its whole readable log.

East has 2 MB of a `retain_bytes` of 8 MiB. One lane of far stops, and far appends 12 MB to another, which east can copy but not read.
Far is then destroyed and retired. With --control far appends only 1 MB.
"""
import json
import os
import sys
import time

from script import main, say
from split_rig import SplitCluster


def case(folder):
    cluster = SplitCluster(folder, {"east": 3, "far": 7}, "--retain-bytes", "8MiB").deploy()
    east, far = cluster.connect("east").session(), cluster.connect("far").session()
    for number in range(100):
        east.append(number % 16, os.urandom(20_000))
    time.sleep(3)
    lanes = [it for it in json.loads(cluster.must("status", "--json"))["lanes"] if it["region"] == "far"]
    stopped = next(it for it in lanes if it["shards"] and sum(set(it["replicas"]) == set(other["replicas"]) for other in lanes) == 1)
    serving = next(it for it in lanes if it["shards"] and it is not stopped)
    cluster.kill(*stopped["replicas"])
    time.sleep(3)
    for _ in range(10 if "--control" in sys.argv else 120):
        far.append(serving["shards"][0], os.urandom(100_000))

    def left():
        sizes = [len(entry.data) for entry in east.read(list(range(16)), start="oldest")]
        say("east can read", sizes.count(20_000), "of its own 100 entries, and", sum(sizes), "bytes in all")
        return sizes

    time.sleep(10)
    left()
    cluster.kill(*set(cluster.nodes("far")) - set(stopped["replicas"]))
    cluster.must("admin", "retire", "far", "--accept-loss", "--yes")
    time.sleep(10)
    sizes = left()
    return [f"east kept {sum(sizes)} bytes of the 8 MiB that it promised"] if sizes.count(20_000) < 100 and sum(sizes) < 7 << 20 else []


main(case)
