"""A group's member in a new region must not repeat what the group committed in a retired one (promise 14).

The group works in far. Far is retired with no loss, and a member in east takes over. South is added by the recipe, and copies
40 MB of history at 2 MB a second. A member starts there, and should stand by. No node or link fails.
With `control`, that member starts only when south has copied everything.
"""
import os
import time

from billing import Biller, invoiced_twice
from deployment_rig import Deployment
from script import CONTROL, main, say, wait_until


def case(folder):
    cluster = Deployment(folder, {"east": 3, "far": 3}, relayed=True, spare=["south-1", "south-2", "south-3"]).deploy()
    client = cluster.connect("east")
    orders, session = client.create_topic("orders", 4), client.session()
    client.create_topic("invoices", 1)
    in_far = Biller(cluster, "far")
    session.append(orders, "0")
    assert wait_until(lambda: in_far.done, 30), "the group did not begin"
    for order in range(1, 400):
        session.append(orders, str(order))
        session.append(order % 16, os.urandom(100_000))
        if order % 100 == 99:
            assert wait_until(lambda: len(in_far.done) > order, 60), "far did not keep up"  # noqa: B023
            in_far.stop()
        if order % 100 == 98 and in_far.is_stopped:
            done, in_far = in_far.done, Biller(cluster, "far")
            in_far.done += done
    assert cluster.show("admin", "retire", "far", "--yes").returncode == 0
    cluster.stop(*cluster.nodes("far"))
    in_east = Biller(cluster, "east")
    session.append(orders, "400")
    assert wait_until(lambda: in_east.done, 30) and in_east.done == ["400"], "east did not take over cleanly"

    cluster.limit_links(2_000_000)
    cluster.add_region("south", cluster.nodes("east"))
    say("south is founded")
    if CONTROL:
        cluster.must("status", "--wait", 120)
    in_south = Biller(cluster, "south")
    cluster.must("status", "--wait", 120)
    say("the cluster is healthy")
    time.sleep(15 if CONTROL else 5)
    in_south.stop()
    say("the member in south committed", len(in_south.done), "orders; warnings:", cluster.status("--wait", 30)["warnings"])
    return invoiced_twice(cluster, "south", 401)


main(case)
