"""If each side of a split resets a group once, the earlier start counts (GROUPS.md, "Regions").

The group runs in every region. In a split, east resets it to the beginning, and far to the end. After the heal, far's member
must go back too. With `control`, far does not reset it.
"""
import time

from deployment_rig import Deployment
from script import CONTROL, main, say


def take(client, count, **options):
    got = []
    with client.session().join_group("billing", client.topic("orders"), **options) as member:
        while len(got) < count:
            try:
                got += [int(it.data) for it in member.batch(timeout=5, limit=count - len(got))]
            except TimeoutError:
                break
            member.commit()
    return got


def case(folder):
    cluster = Deployment(folder, {"east": 3, "far": 3}, ("--lanes", 2, "--shards", 16), relayed=True).deploy()
    east, far = cluster.connect("east"), cluster.connect("far")
    orders = east.create_topic("orders", 1)
    for order in range(40):
        east.session().append(orders, str(order))
    time.sleep(2)
    assert len(take(east, 40)) == 40
    east.move_group("billing", every_region=True)
    time.sleep(2)
    cluster.cut(("east", "far"))
    time.sleep(2)
    if not CONTROL:
        far.reset_group("billing", "end")
    east.reset_group("billing", "beginning")
    cluster.cut()
    cluster.must("status", "--wait", 60)
    time.sleep(2)
    got = {"east": len(take(east, 40)), "far": len(take(far, 40))}
    say(got)
    return [f"{region} got {count} of 40 orders" for region, count in got.items() if count != 40]


main(case)
