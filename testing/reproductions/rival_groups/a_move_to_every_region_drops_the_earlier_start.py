"""Of two starts the earlier counts, and places that another region still has count too (GROUPS.md). Not after `move --every-region`.

Far creates a group, and leaves 20 orders undone. They and the group's log expire in east, where a member joins from `oldest`, as the
error says to. East then lets the group run in every region. Far has all of the orders and its places, so its member must get them.
With `split`, nothing expires: far creates the group from the beginning in a split, and east from the end.
With --control there is no move.
"""
import sys
import time

from deployment_rig import Deployment
from script import main, say

IS_SPLIT = "split" in sys.argv


def case(folder):
    cluster = Deployment(folder, {"east": 3, "far": 3}, ("--lanes", 2, "--shards", 16), relayed=True).deploy()
    read = ("read", "--topic", "orders", "--group", "cache", "--region")
    if not IS_SPLIT:
        cluster.must("admin", "set", "--region", "east", "--retain-age", "12s", "--yes")
    cluster.must("topic", "create", "orders", "--shards", 1)
    cluster.must("append", "--topic", "orders", input="\n".join(f"order-{it}" for it in range(20)))
    time.sleep(1)
    if IS_SPLIT:
        cluster.cut(("east", "far"))
    far = cluster.connect("far")
    with far.session().join_group("cache", far.topic("orders")) as member:
        if IS_SPLIT:
            far.move_group("cache", force=True)
        assert member.batch(timeout=30)
    time.sleep(0 if IS_SPLIT else 16)
    if IS_SPLIT:
        east = cluster.connect("east")
        east.session().join_group("cache", east.topic("orders"), start="end").leave()
        east.move_group("cache", force=True)
    else:
        assert not cluster.must(*read, "east", "--from", "oldest")
    if not {"control", "--control"} & set(sys.argv):
        cluster.must("group", "move", "cache", "--every-region", "--region", "east")
    cluster.cut()
    time.sleep(3)
    assert cluster.must("read", "--topic", "orders", "--region", "far").count("order-") == 20
    got = {}
    for region in "far", "east":
        done = cluster.run(*read, region)
        got[region] = done.stdout.count("order-")
        say(region, "got", got[region], "orders, and exit", done.returncode, done.stderr.strip())
        time.sleep(1)
    if IS_SPLIT and not {"control", "--control"} & set(sys.argv):
        return [f"{region} got {count} of 20 orders" for region, count in got.items() if count < 20]
    return [f"no member got the 20 orders, and far's lag is {far.describe_group('cache').lag_entries}"] * (sum(got.values()) < 20)


main(case)
