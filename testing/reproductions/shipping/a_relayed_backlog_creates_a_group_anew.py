"""Regions that are in touch must never both get a new group.

East is cut off, appends 12 MB, and invoices 100 orders in a new group, by force. The split heals in part: east reaches central-1, and far reaches
central's other nodes. Far is copying east's backlog by that path when a member starts there. The bug: it creates the group anew, and
invoices those orders again. With `control`, only the links between east and far stay cut.
"""
import os
import time

from billing import Biller, force_new_group, invoiced_twice
from deployment_rig import Deployment
from script import CONTROL, main, say, wait_until


def case(folder):
    cluster = Deployment(folder, {"east": 3, "central": 3, "far": 3}, relayed=True)
    # The links that are never cut are direct, so only east's are slow.
    table = cluster.dial_table
    cluster.dial_table = lambda node: "\n".join(it for it in table(node).split("\n")
                                                if "=" not in it or "east" in node + it or "central-1" in node + it)
    cluster.deploy()
    east = cluster.connect("east")
    orders, _, session = east.create_topic("orders", 4), east.create_topic("invoices", 1), east.session()
    for number in range(100):
        session.append(orders, str(number))
    cluster.connect("far").session().follow(session.context)
    cluster.cut(("east", "*"))
    for number in range(120):
        session.append(number % 16, os.urandom(100_000))
        time.sleep(0.05)
    first = Biller(cluster, "east")
    force_new_group(cluster, "east")
    assert wait_until(lambda: len(first.done) == 100, 30), "east did not invoice the orders"
    cluster.limit_links(400_000)
    cluster.cut(("east", "far"), *[("central-1", "far"), ("central-2", "east"), ("central-3", "east")] * (not CONTROL))
    time.sleep(4)
    far = cluster.connect("far")
    assert wait_until(lambda: list(far.session().read(list(range(16)))), 15), "far gets nothing of east's"
    say("east's backlog is arriving in far, and a member starts there")
    second = Biller(cluster, "far")
    wait_until(lambda: second.done, 25)
    cluster.limit_links(0)
    cluster.cut()
    time.sleep(7)
    return invoiced_twice(cluster, "east", 100)


main(case)
