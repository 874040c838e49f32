"""If both sides of a split create a group, the earlier start counts (GROUPS.md, promise 14), through an upgrade too.

Under $RELEASE_0_5, east is cut off. It creates the group from the beginning, and commits one of 20 orders. Far starts a worker from
`end`. It commits a new order and is killed, while east and central are upgraded to $SENNIT. The links heal, and far is upgraded.
The group must get the other 19. With `control`, far's worker has no new order to commit.
"""
import os
import time

from deployment_rig import Deployment
from script import CONTROL, main, say


def case(folder):
    regions, flags = dict.fromkeys(("east", "central", "far"), 3), ("--lanes", 2, "--shards", 16)
    cluster, new = Deployment(folder, regions, flags, program=os.environ["RELEASE_0_5"], relayed=True).deploy(), os.environ["SENNIT"]
    read = ("read", "--topic", "orders", "--group", "billing", "--region")
    cluster.must("topic", "create", "orders", "--shards", 1)
    cluster.must("append", "--topic", "orders", input="\n".join(f"order-{it}" for it in range(20)))
    time.sleep(1)
    cluster.cut(("east", "*"))
    time.sleep(1)
    assert "order-0" in cluster.must(*read, "east", "--limit", 1)
    worker = cluster.spawn(*read, "far", "--from", "end", "--follow")
    time.sleep(2)
    first = cluster.nodes("east") + cluster.nodes("central")
    cluster.stop(*first)
    if not CONTROL:
        cluster.must("append", "--topic", "orders", "--region", "far", "last")
        assert any("last" in it for it in worker.stdout)
    time.sleep(0.4)
    worker.kill()
    cluster.cut()
    cluster.start(*first, program=new)
    time.sleep(6)
    say("before far's upgrade, central offers", cluster.must(*read, "central", "--no-commit", program=new).count("order-"))
    cluster.stop(*cluster.nodes("far"))
    cluster.program = new
    cluster.start(*cluster.nodes("far"))
    cluster.must("status", "--wait", 60)
    time.sleep(3)
    say("after it, each region offers", {it: cluster.must(*read, it, "--no-commit").count("order-") for it in regions})
    cluster.must("group", "move", "billing", "--region", "central")
    got = sum(cluster.must(*read, it).count("order-") for it in ("central", "east"))
    return [f"the group got {got} of the 19 orders"] * (got < 19)


main(case)
