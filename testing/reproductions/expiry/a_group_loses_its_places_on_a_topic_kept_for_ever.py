"""A region keeps entries for 20 s. A topic that a group is reading is changed to `forever`, so the group's places must last for ever too.

The member goes on, commits 100 orders, and is then stopped for 30 s. With `control` the topic is `forever` from its creation.
With `rejoin` the member leaves and joins again after the change. With `trim` ten more orders come, and a trim behind a snapshot must leave them.
"""
import sys
import time

from script import CONTROL, main, say
from split_rig import SplitCluster


def case(folder):
    import sennit

    cluster = SplitCluster(folder, {"east": 3}, "--retain-age", "20s").deploy()
    cluster.must("topic", "create", "orders", "--shards", 4, "--retain", "forever" if CONTROL else "default")
    cluster.must("topic", "create", "invoices", "--shards", 1, "--retain", "forever")
    client = cluster.connect("east")
    orders, invoices, session = client.topic("orders"), client.topic("invoices"), client.session()
    member = session.join_group("billing", orders)
    assert cluster.show("topic", "set-retention", "orders", "forever").returncode == 0
    if "rejoin" in sys.argv:
        member.leave()
        member = session.join_group("billing", client.topic("orders"))
    for number in range(100):
        session.append(orders, str(number))
        member.commit_with(invoices, next(member).data)
    time.sleep(12)
    member.leave()
    say("orders:", client.describe_topic("orders").retain, " _group.billing:", client.describe_topic("_group.billing").retain)
    cluster.must("status")
    time.sleep(30)

    if "trim" in sys.argv:
        for number in range(100, 110):
            session.append(orders, str(number))
        snapshot = session.state_machine("totals", orders, [], lambda state, entry: state.append(1), trim=True).save_snapshot()
        time.sleep(2)
        left = sum(int(it.data) >= 100 for it in session.read(orders, start="oldest"))
        say("the trim stopped for", snapshot.left_for)
        return [f"a trim behind a snapshot took {10 - left} orders that the group had yet to commit"] if left < 10 else []
    try:
        with session.join_group("billing", orders, follow=False) as member:
            again = len(list(member))
        return [f"the group got {again} orders again"] if again else []
    except sennit.SennitError as error:
        say("joining:", repr(error))
        if error.retryable:
            raise
    with session.join_group("billing", orders, start="oldest", follow=False) as member:
        for order in member:
            member.commit_with(invoices, order.data)
    return [f"the group's places expired, and after a join from `oldest` 100 orders have {len(list(session.read(invoices)))} invoices"]


main(case)
