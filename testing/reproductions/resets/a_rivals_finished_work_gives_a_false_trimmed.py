"""After rival starts, a group goes back for what neither side did, and passes over the rest (GROUPS.md, "Regions" and "Lag").

In a split, far creates the group at a bookmark that is ahead on shard 0, as a per-key group's can be, and commits ten orders of
shard 1. East creates it from the beginning, and commits the first order. After the heal, those ten must not count as lag, and a
trim of them must not stop the group. With `control`, far starts from the beginning too.
"""
import time
from pathlib import Path

import sennit
from dev_rig import DevCluster
from script import CONTROL, judge


def take(client, count, **options):
    got = []
    with client.session().join_group("billing", client.topic("orders"), **options) as member:
        if "has answered" in (member.standing_by or ""):
            client.move_group("billing", force=True)
        while len(got) < count:
            try:
                got += [int(it.data) for it in member.batch(timeout=3, limit=count - len(got))]
            except TimeoutError:
                break
            member.commit()
    return got


def case():
    with DevCluster("--lanes", "2", regions="east,far") as cluster:
        east, far = cluster.connect("east"), cluster.connect("far")
        orders, session = east.create_topic("orders", 2), east.session()
        Path(cluster.top, "start").write_text(session.read(orders).bookmark)
        for shard, name in [(1, "middle"), (0, "end")]:
            for number in range(10):
                session.append(orders.shards[shard], str(number + 10 * (1 - shard)))
            reader = session.read(orders)
            list(reader)
            Path(cluster.top, name).write_text(reader.bookmark)
        for shard, place in enumerate(["start" if CONTROL else "end", "start"]):
            Path(cluster.top, str(shard)).write_text(cluster.must("bookmark", "split", place, "--shard", f"orders/{shard}"))
        uneven = cluster.must("bookmark", "join", "0", "1").strip()
        time.sleep(1)
        cluster.fault("split", "east", "far")
        time.sleep(2)
        assert (take(east, 1), take(far, 10, start=uneven)) == ([0], list(range(10)))
        cluster.fault("heal")
        time.sleep(4)
        lag = east.describe_group("billing").lag_entries
        print("ten orders are left, and the lag is", lag)
        session.trim(orders, Path(cluster.top, "middle").read_text())
        try:
            return take(east, 99) != list(range(10, 20)) or lag != 10
        except sennit.Trimmed as error:
            print("only committed orders were trimmed, but:", error)
            return True


judge(case, seconds=None)
