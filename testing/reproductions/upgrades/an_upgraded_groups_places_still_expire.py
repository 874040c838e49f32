"""A group's places are kept for ever if its topic is (GROUPS.md). The changelog says that they no longer expire before its entries.

Under $RELEASE_0_5, a group's topic is made `forever`. The region is upgraded with the places intact, and the group is then idle for
longer than the region's retention. With `control`, the topic is made `forever` just after the upgrade.
"""
import os
import time

from deployment_rig import Deployment
from script import CONTROL, main, say


def case(folder):
    flags = ("--lanes", 2, "--shards", 16, "--retain-age", "20s")
    cluster = Deployment(folder, {"east": 3}, flags, program=os.environ["RELEASE_0_5"]).deploy()
    work = ("read", "--topic", "orders", "--group", "billing")
    cluster.must("topic", "create", "orders", "--shards", 1)
    cluster.must("append", "--topic", "orders", input="\n".join(map(str, range(20))))
    assert len(cluster.must(*work).splitlines()) == 20
    if not CONTROL:
        cluster.must("topic", "set-retention", "orders", "forever")
    cluster.stop(*cluster.nodes())
    cluster.program = os.environ["SENNIT"]
    cluster.start(*cluster.nodes())
    cluster.must("status", "--wait", 60)
    if CONTROL:
        cluster.must("topic", "set-retention", "orders", "forever")
    assert cluster.must(*work, "--no-commit") == "", "the places must survive the upgrade itself"
    say(cluster.must("topic", "describe", "_group.billing"))
    time.sleep(30)
    assert len(cluster.must("read", "--topic", "orders").splitlines()) == 20
    again = cluster.run(*work)
    return [f"the group has lost its places: {again.stderr.strip()}"] * bool(again.returncode or again.stdout)


main(case)
