"""Each of two regions is retired while the other cannot be reached. `status` then judges no region at all. With `control` only far is retired."""
import sys
import time

from deployment_rig import Deployment
from script import main, say

CONTROL = "control" in sys.argv


def case(folder):
    cluster = Deployment(folder, {"east": 3, "far": 3}).deploy()
    east, far = cluster.nodes("east"), cluster.nodes("far")
    cluster.kill(*far)
    cluster.must("admin", "retire", "far", "--accept-loss", "--yes")
    cluster.kill(*east)
    cluster.start(*far)
    time.sleep(3)
    if not CONTROL:
        cluster.must("admin", "retire", "east", "--accept-loss", "--yes")
    cluster.start(*east)
    time.sleep(5)
    say([cluster.run("append", "--region", it, "--shard", 0, "x", "--timeout", "5s").returncode for it in ("east", "far")])
    cluster.kill(*east[:2], *far[:2])
    if cluster.show("status").returncode == 0:
        return ["`status` is healthy with four of six nodes dead, and no region that serves"]
    return []


main(case)
