"""If both sides of a split create a group, the earlier start counts (GROUPS.md, promise 14). Regions of two releases are split.

East is upgraded, and starts a worker from `end`. Far, still on $RELEASE_0_5, takes 20 orders and then starts the same worker.
Once far is upgraded too, the group must get those orders. With `control`, both run $SENNIT, and a cut link splits them.
"""
import os
import time

from deployment_rig import Deployment
from script import CONTROL, main, say


def case(folder):
    first = os.environ["SENNIT" if CONTROL else "RELEASE_0_5"]
    cluster = Deployment(folder, {"east": 3, "far": 3}, ("--lanes", 2, "--shards", 16), program=first, relayed=CONTROL).deploy()
    programs, done = dict.fromkeys(("east", "far"), first), []

    def run(region, *words, **options):
        return cluster.must(*words, "--region", region, program=programs[region], **options)

    def work(region):
        done.extend(it.split()[-1] for it in run(region, "read", "--topic", "orders", "--group", "billing").splitlines())

    def create(region):
        """A release that waits for the other region fails, and is forced."""
        if cluster.run("read", "--topic", "orders", "--group", "billing", "--from", "end", "--region", region, program=programs[region]).returncode:
            run(region, "group", "move", "billing", "--force")

    def upgrade(region):
        programs[region] = os.environ["SENNIT"]
        cluster.stop(*cluster.nodes(region))
        cluster.start(*cluster.nodes(region), program=programs[region])
        time.sleep(3)

    run("east", "topic", "create", "orders", "--shards", 1)
    time.sleep(1)
    if CONTROL:
        cluster.cut(("east", "far"))
    upgrade("east")
    create("east")
    orders = [f"order-{it}" for it in range(20)]
    run("far", "append", "--topic", "orders", input="\n".join(orders))
    create("far")
    upgrade("far")
    if CONTROL:
        cluster.cut()
    run("east", "status", "--wait", 60)
    run("far", "append", "--topic", "orders", "last")
    time.sleep(2)
    work("east")
    work("east")
    assert "last" in done
    say(run("east", "group", "describe", "billing"))
    missed = set(orders) - set(done)
    return [f"{len(missed)} of 20 orders from after the group's start reached no member"] * bool(missed)


main(case)
