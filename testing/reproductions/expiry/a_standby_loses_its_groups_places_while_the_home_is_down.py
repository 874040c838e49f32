"""A group has a live member in far, which stands by. Its home is down for longer than the regions' retention of 20 s.

`group move --force` must still give far the group, which must then bill the orders that far took meanwhile. Far still has them all.
With `control` the home is down for 5 s.
"""
import time

from script import CONTROL, background, main, say, wait_until
from split_rig import SplitCluster


def case(folder):
    import sennit

    cluster = SplitCluster(folder, {"east": 3, "far": 3}, "--retain-age", "20s").deploy()
    east, far = cluster.connect("east"), cluster.connect("far")
    worker = east.session().join_group("billing", east.create_topic("orders", 4))
    cluster.must("--region", "east", "append", "--topic", "orders", "first")
    next(worker), worker.commit()
    orders, billed = far.create_topic("orders", 4), []
    standby = far.session().join_group("billing", orders)

    def bill():
        while True:
            try:
                order = next(standby)
                standby.commit()
                billed.append(order.data)
            except sennit.SennitError as error:
                say("far's member:", repr(error))
                if not error.retryable:
                    return

    background(bill)
    time.sleep(8)
    assert not billed
    cluster.kill(*cluster.nodes("east"))
    cluster.must("--region", "far", "append", "--topic", "orders", input="".join(f"order {n}\n" for n in range(50)))
    time.sleep(5 if CONTROL else 30)
    assert cluster.must("--region", "far", "read", "--topic", "orders", "--from", "oldest").count("order ") == 50
    cluster.show("--region", "far", "group", "describe", "billing")
    moved = cluster.show("--region", "far", "group", "move", "billing", "--force")
    if wait_until(lambda: len(billed) >= 50, 20):
        return []
    return [f"far's live member billed {len(billed)} of 50 orders, and the forced move said: {moved.stderr.strip()}"]


main(case)
