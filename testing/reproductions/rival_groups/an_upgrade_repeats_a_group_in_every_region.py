"""After an upgrade, stored groups go on from their commits, and each entry counts in exactly one result (GROUPS.md).

A group of $RELEASE_0_5 runs in every region. East is upgraded first, by the recipe. Meanwhile central commits 20 orders, and then
far's member stores a plan. After the upgrade, central must not get them again. No node or link fails. With `control`, far has no
member meanwhile.
"""
import os
import time

from deployment_rig import Deployment
from script import CONTROL, main


def case(folder):
    regions = {"east": 3, "central": 3, "far": 3}
    cluster = Deployment(folder, regions, ("--lanes", 2, "--shards", 16), program=os.environ["RELEASE_0_5"]).deploy()
    programs = dict.fromkeys(regions, cluster.program)

    def run(region, *words):
        return cluster.must(*words, "--region", region, program=programs[region])

    def work(region):
        time.sleep(1.5)
        return run(region, "read", "--topic", "orders", "--group", "cache").splitlines()

    def upgrade(region):
        programs[region] = os.environ["SENNIT"]
        cluster.stop(*cluster.nodes(region))
        cluster.start(*cluster.nodes(region), program=programs[region])
        time.sleep(2)

    run("east", "topic", "create", "orders", "--shards", 1)
    work("east")
    run("east", "group", "move", "cache", "--every-region")
    work("central")
    time.sleep(1)
    upgrade("east")
    work("east")
    for order in range(20):
        run("central", "append", "--topic", "orders", order)
    assert len(work("central")) == 20 and not work("central")
    if not CONTROL:
        work("far")
    time.sleep(1)
    upgrade("central")
    upgrade("far")
    run("east", "status", "--wait", 60)
    work("east")
    again = work("central")
    return [f"central got {len(again)} of its 20 committed orders again"] * bool(again)


main(case)
