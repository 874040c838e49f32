"""A split begins as east creates a group. A standby joins and leaves in west, and so stops east's live member at the heal.

With `--again`, the link fails again 2 s after the heal. With `--control`, the split begins after the creation.
"""
import sys
import time
from itertools import pairwise

import sennit
from deployment_rig import Deployment
from script import background, main, say, wait_until


def case(folder):
    cluster = Deployment(folder, {"east": 1, "west": 1, "far": 1}, ("--lanes", 2, "--shards", 4), relayed=True).deploy()
    east, west, times = cluster.connect("east"), cluster.connect("west"), []
    orders = east.create_topic("orders", 1)
    time.sleep(2)
    # This only makes the creation last for 1 s, as a long round trip would.
    cluster.cut(("far", "*"))

    def work():
        member = east.session().join_group("billing", orders)
        while True:
            try:
                member.batch()
                member.commit()
                times.append(time.monotonic())
            except sennit.Replaced:
                pass

    background(work)
    assert wait_until(lambda: "billing" in west.groups(), 10)
    time.sleep(4 if "--control" in sys.argv else 0)
    cluster.cut(("far", "*"), ("west", "*"))
    west.session().join_group("billing", west.topic("orders")).leave()
    for step in range(125):
        if step == 25:
            cluster.cut()
        if step == 35 and "--again" in sys.argv:
            cluster.cut(("west", "*"))
        east.session().append(orders, "order")
        time.sleep(0.2)
    assert times, "east never worked"
    gap = max(b - a for a, b in pairwise([*times, time.monotonic()]))
    say(f"east's longest wait was {gap:.1f} s;", cluster.must("group", "describe", "billing").splitlines()[0])
    return [f"the home's live member stopped for {gap:.1f} s"] * (gap > 3)


main(case, seconds=80)
