"""A group that runs in every region gives every entry to each region (GROUPS.md, "Regions"; promise 14).

Far is the group's home. In a split that outlasts the retention, east lets the group run in every region, and works through its
own new orders. Both members stop, the split heals, and they start again. Far must get east's orders, which it has and can read.
With `control`, the retention is longer than the split.
"""
import time

from dev_rig import DevCluster
from script import CONTROL, judge


def join(client):
    return client.session().join_group("cache", client.topic("orders"))


def case():
    with DevCluster("--lanes", "2", "--retain-age", "1h" if CONTROL else "15s", regions="east,far") as cluster:
        east, far = cluster.connect("east"), cluster.connect("far")
        orders, count, got = east.create_topic("orders", 1), 0, []
        time.sleep(2)
        with join(far):
            time.sleep(1)
            cluster.fault("split", "east", "far")
            time.sleep(1)
            east.move_group("cache", every_region=True)
            with join(east) as member:
                until = time.monotonic() + 24
                while time.monotonic() < until:
                    east.session().append(orders, str(count))
                    count += len(member.batch(timeout=10))
                    member.commit()
                    time.sleep(0.1)
        cluster.fault("heal")
        time.sleep(5)
        join(east).leave()
        time.sleep(1)
        readable = len(list(far.session().read(far.topic("orders"))))
        assert readable == count, (readable, count)
        with join(far) as member:
            try:
                while True:
                    got += [int(it.data) for it in member.batch(timeout=2)]
                    member.commit()
            except TimeoutError:
                pass
        lag = far.describe_group("cache").lag_entries
        print(f"far can read all {count} orders; its member got {len(got)}, from {got[:1]} on, and its lag is {lag}")
        return len(got) < count


judge(case, seconds=None)
