"""`status` is healthy, with no warning, while nodes trust different authorities.

1. Every node gets the new authority.pem, but far is not restarted. East's certificates are renewed. Far now trusts no node of east,
   and only open connections join the two. Once those close, the regions are split.
2. After `drop-old-authority`, one node misses its restart, and goes on trusting the authority that leaked.

With `control` no restart is missed."""
import sys
import time

from deployment_rig import Deployment
from script import main, say

CONTROL = "control" in sys.argv


def is_silent(cluster):
    status = cluster.status("--wait", 15)
    say("healthy:", status["healthy"], status["problems"][:3], status["warnings"][:3])
    return status["healthy"] and not status["warnings"]


def case(folder):
    cluster, faults = Deployment(folder, {"east": 3, "far": 3}, relayed=True).deploy(), []
    east, far = cluster.nodes("east"), cluster.nodes("far")
    cluster.must("certificate", "new-authority")
    cluster.install(*east, *far)
    cluster.roll(east + far * CONTROL)
    cluster.must("certificate", "renew", *east)
    cluster.install(*east, *far)
    time.sleep(3)
    was_silent = is_silent(cluster)
    cluster.cut(("east", "far"))
    time.sleep(1)
    cluster.cut()
    cluster.must("append", "--region", "east", "--shard", 0, "after the heal")
    time.sleep(10)
    if was_silent and "after the heal" not in cluster.must("read", "--region", "far", "--shard", 0):
        is_silent(cluster)
        faults.append("`status` was healthy while far trusted no node of east, and a cut of 1 s never healed")

    cluster.must("certificate", "renew", *far)
    cluster.install(*far)
    cluster.stop(*far)
    cluster.start(*far)
    cluster.must("status", "--wait", 60)
    cluster.must("certificate", "drop-old-authority")
    cluster.install(*east, *far)
    cluster.roll(east + far[: 3 if CONTROL else 2])
    if is_silent(cluster) and not CONTROL:
        faults.append("`status` is healthy while far-3 still trusts the dropped authority")
    return faults


main(case)
