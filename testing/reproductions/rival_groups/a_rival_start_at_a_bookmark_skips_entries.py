"""If both sides of a split create a group, the earlier start counts, and a default start skips nothing (GROUPS.md, "Regions").

In a split, east creates the group with the default start, and commits 5 of 40 orders. Far creates it at a bookmark after the
30th. After the heal, orders 5 to 29 must come. With `control`, far gives the same place as a stamp.
"""
import time

from deployment_rig import Deployment
from script import CONTROL, main, say


def take(client, count, **options):
    got = []
    with client.session().join_group("billing", client.topic("orders"), **options) as member:
        if "has answered" in (member.standing_by or ""):
            client.move_group("billing", force=True)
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
    stamps = [east.session().append(orders, str(it)) for it in range(40)]
    time.sleep(2)
    reader = far.session().read(far.topic("orders"))
    assert [int(next(reader).data) for _ in range(30)] == list(range(30))
    bookmark = reader.bookmark() if callable(reader.bookmark) else reader.bookmark
    cluster.cut(("east", "far"))
    time.sleep(2)
    done = take(east, 5) + take(far, 5, start=stamps[30] if CONTROL else bookmark)
    assert done == [*range(5), *range(30, 35)], done
    cluster.cut()
    cluster.must("status", "--wait", 60)
    time.sleep(2)
    say("30 orders are left, and the lag is", east.describe_group("billing").lag_entries)
    done += take(east, 99)
    missing = sorted(set(range(40)) - set(done))
    say("the lag is now", east.describe_group("billing").lag_entries)
    return [f"no member ever got {len(missing)} of 40 orders: {missing}"] * bool(missing)


main(case)
