"""A group that runs in every region gives every entry to each region (GROUPS.md, "Regions"; promise 14).

East is the group's home. In a split, far lets it run in every region, and east resets it and then works through 20 new orders.
After the heal, far must get those orders too. With `control`, east does not reset it.
"""
import time

from dev_rig import DevCluster
from script import CONTROL, judge


def work(client):
    got = []
    with client.session().join_group("cache", client.topic("orders")) as member:
        try:
            while True:
                got += [int(it.data) for it in member.batch(timeout=2)]
                member.commit()
        except TimeoutError:
            return got


def case():
    with DevCluster("--lanes", "2", regions="east,far") as cluster:
        east, far = cluster.connect("east"), cluster.connect("far")
        orders = east.create_topic("orders", 1)
        work(east)
        time.sleep(1)
        cluster.fault("split", "east", "far")
        time.sleep(1)
        far.move_group("cache", every_region=True)
        if not CONTROL:
            east.reset_group("cache", "beginning")
        for number in range(20):
            east.session().append(orders, str(number))
        assert work(east) == list(range(20))
        cluster.fault("heal")
        time.sleep(4)
        assert len(list(far.session().read(far.topic("orders")))) == 20
        got = work(far)
        print(cluster.must("group", "describe", "cache", "--region", "far"))
        print(f"far can read all 20 orders, and its member got {len(got)}")
        return got != list(range(20))


judge(case, seconds=None)
