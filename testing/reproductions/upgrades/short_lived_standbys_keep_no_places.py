"""A group that always has a live standby expires while its home is down, if each standby lives for under 7 s.

With `--control`, each lives for 12 s.
"""
import sys
import time

import sennit
from deployment_rig import Deployment
from script import background, main, say, wait_until

LIFE_S = 12 if "--control" in sys.argv else 4


def case(folder):
    cluster = Deployment(folder, {"east": 1, "far": 1}, ("--lanes", 2, "--shards", 4)).deploy()
    cluster.must("admin", "set", "--retain-age", "15s")
    east, far, errors = cluster.connect("east"), cluster.connect("far"), []
    orders = east.create_topic("orders", 2)
    east.session().append(orders, "order")
    member = east.session().join_group("billing", orders)
    next(member)
    member.commit()
    assert wait_until(lambda: "billing" in far.groups(), 10)
    time.sleep(3)
    cluster.kill("east-1")

    def stand_by():
        try:
            with far.session().join_group("billing", far.topic("orders")):
                time.sleep(LIFE_S)
        except sennit.SennitError as error:
            errors.append(str(error))

    # Their lives overlap, so the group has two members or more throughout.
    for _ in range(24):
        background(stand_by)
        time.sleep(2)
    say(len(errors), "of 24 joins failed", errors[:1])
    moved = cluster.show("group", "move", "billing", "--force", "--region", "far")
    assert cluster.show("read", "--topic", "orders", "--region", "far").returncode, "retention has not run in far"
    assert all("retention" in it for it in errors), errors
    return [f"the group expired with live members, and `move --force` gave {moved.returncode}"] * bool(errors)


main(case, seconds=100)
