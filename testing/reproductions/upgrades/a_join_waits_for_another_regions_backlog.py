"""A join in a healthy region blocks, past the client's timeout, while the region that proposed the group copies a backlog.

With `--control`, the link is not slow.
"""
import os
import sys
import time

import sennit
from deployment_rig import Deployment
from script import background, main, say, wait_until


def case(folder):
    cluster = Deployment(folder, {"east": 1, "far": 1}, ("--lanes", 2, "--shards", 4), relayed=True).deploy()
    east, far, outcomes = cluster.connect("east", timeout=5), cluster.connect("far"), {}
    orders = east.create_topic("orders", 1)
    time.sleep(2)
    cluster.cut(("east", "far"))
    for _ in range(400):
        east.session().append(orders, os.urandom(100_000))
    cluster.limit_links(0 if "--control" in sys.argv else 1_000_000)
    cluster.cut()
    time.sleep(3)

    def join(region, client):
        began = time.monotonic()
        try:
            outcome = client.session().join_group("billing", client.topic("orders"))
        except sennit.SennitError as error:
            outcome = error
        outcomes[region] = outcome
        say(region, f"took {time.monotonic() - began:.1f} s:", repr(outcome))

    background(join, "far", far)
    assert wait_until(lambda: "billing" in east.groups(), 10), "east never heard of the proposal"
    background(join, "east", east)
    is_back = wait_until(lambda: "east" in outcomes, 20)
    say(outcomes)
    return ["east's join, with a timeout of 5 s, had neither returned nor failed after 20 s"] * (not is_back)


main(case, seconds=80)
