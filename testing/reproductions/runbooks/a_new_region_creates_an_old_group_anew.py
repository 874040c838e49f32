"""A group's member in a new region must not begin the group again while every region is in touch (promise 14).

The group works in east, and its member there never stops. South is added by the recipe, and copies 50 MB of history at
2 MB a second. The group was created near the end of that. A member starts in south, and should stand by. No node or link fails.
With `control`, that member starts only when south has copied everything.
"""
import os
import time

from billing import Biller, invoiced_twice
from deployment_rig import Deployment
from script import CONTROL, main, say, wait_until


def case(folder):
    cluster = Deployment(folder, {"east": 3}, relayed=True, spare=["south-1", "south-2", "south-3"]).deploy()
    client = cluster.connect("east")
    orders, session = client.create_topic("orders", 4), client.session()
    client.create_topic("invoices", 1)
    for order in range(500):
        session.append(orders, str(order))
        session.append(order % 16, os.urandom(100_000))
    in_east = Biller(cluster, "east")
    assert wait_until(lambda: len(in_east.done) == 500, 30), "the group did not finish"

    cluster.limit_links(2_000_000)
    cluster.add_region("south", cluster.nodes("east"))
    say("south is founded")
    if CONTROL:
        cluster.must("status", "--wait", 120)
    assert wait_until(lambda: not any("reach" in it for it in cluster.status()["problems"]), 30), "the regions are not in touch"
    say("problems:", cluster.status()["problems"])
    in_south = Biller(cluster, "south")
    cluster.must("status", "--wait", 120)
    say("the cluster is healthy")
    time.sleep(15 if CONTROL else 5)
    in_south.stop()
    say("the member in south committed", len(in_south.done), "orders; warnings:", cluster.status("--wait", 30)["warnings"])
    return invoiced_twice(cluster, "south", 500)


main(case)
