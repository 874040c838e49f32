"""`group delete` must refuse a group whose member is committing. The machine that runs it has a wall clock that is 5 s fast.

It needs libfaketime. With `nodes` that clock is right and the nodes' are 5 s slow. With `control` all are right.
With `split` all are right, and the command is given in another region, which has been cut off for 4 s.
"""
import os
import sys
import time

from script import CONTROL, background, main, say, wait_until
from split_rig import SplitCluster, wrong_clock

ON_NODES, IN_SPLIT = "nodes" in sys.argv, "split" in sys.argv


def case(folder):
    import sennit

    cluster = SplitCluster(folder, {"east": 3, "far": 3} if IN_SPLIT else {"east": 3}, has_fake_clocks=ON_NODES)
    for node in cluster.nodes():
        cluster.set_clock(node, "+0" if CONTROL else "-5")
    client = cluster.deploy().connect("east")
    orders, invoices = client.create_topic("orders", 4), client.create_topic("invoices", 1)

    def bill():
        """A service that starts again if it fails."""
        while True:
            try:
                with client.session().join_group("billing", orders) as member:
                    for order in member:
                        member.commit_with(invoices, order.data)
            except sennit.SennitError as error:
                say("the member ended:", repr(error))
                time.sleep(0.5)

    def place_orders():
        for number in range(100):
            client.session().append(orders, str(number))
            time.sleep(0.1)

    def invoiced():
        return [it.data for it in client.session().read(invoices)]
    background(bill)
    placing = background(place_orders)
    assert wait_until(lambda: len(invoiced()) >= 50, 60)
    if IN_SPLIT and not CONTROL:
        cluster.split(("east", "far"))
        time.sleep(4)
    clock = wrong_clock(FAKETIME="+0" if CONTROL or ON_NODES or IN_SPLIT else "+5")
    deleted = cluster.show("--region", "far" if IN_SPLIT else "east", "group", "delete", "billing", env=os.environ | clock)
    cluster.heal()
    assert deleted.returncode != 2
    placing.join()
    time.sleep(8)
    assert wait_until(lambda: len(set(invoiced())) == 100, 60)
    count = len(invoiced())
    say("100 orders have", count, "invoices")
    return [f"a live group was deleted, and 100 orders have {count} invoices"] if deleted.returncode == 0 or count > 100 else []


main(case)
