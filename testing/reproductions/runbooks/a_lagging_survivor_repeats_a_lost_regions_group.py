"""A group must not repeat commits of a lost region that some survivor has (promise 14).

The group works in far, and a member stands by in east. East is cut off for some seconds, and far then dies, having shipped all of
its commits to central. Far is retired while east copies 20 MB from central at 2 MB a second.
With `control`, far is retired only when east has caught up.
"""
import os
import time

from billing import Biller, invoiced_twice
from deployment_rig import Deployment
from script import CONTROL, main, say, wait_until


def case(folder):
    cluster = Deployment(folder, {"east": 3, "central": 3, "far": 3}, relayed=True).deploy()
    central = cluster.connect("central")
    orders, session = central.create_topic("orders", 4), central.session()
    invoices = central.create_topic("invoices", 1)  # noqa: F841
    in_far = Biller(cluster, "far")
    session.append(orders, "0")
    assert wait_until(lambda: in_far.done, 60), "the group did not begin"
    in_east = Biller(cluster, "east")
    time.sleep(2)

    def has_all_invoices(client):
        return sum(len(it.data.split()) for it in client.session().read(client.topic("invoices"))) == 200

    cluster.cut(("east", "*"))
    for order in range(1, 200):
        session.append(orders, str(order))
        session.append(1, os.urandom(100_000))
        time.sleep(0.02)
    assert wait_until(lambda: has_all_invoices(central), 60), "central lacks far's commits"
    in_far.is_stopped = True
    cluster.kill(*cluster.nodes("far"))
    cluster.limit_links(2_000_000)
    cluster.cut()
    if CONTROL:
        assert wait_until(lambda: has_all_invoices(in_east.client), 90), "east did not catch up"
    assert cluster.show("admin", "retire", "far", "--accept-loss", "--yes").returncode == 0
    cluster.must("status", "--wait", 90)
    time.sleep(10)
    say("the member in east committed", len(in_east.done), "orders")
    return invoiced_twice(cluster, "east", 200)


main(case)
