"""If both sides of a split create a group, it goes back for the entries that neither side did (GROUPS.md, "Regions"; promise 14).

Twenty sales are on shards 0 and 1. East has trimmed shard 0, creates the group from `oldest`, and commits five. Far creates it
at a bookmark that is ahead on shard 0, as a per-key group's can be, and so gets none. After the heal, the other 15 must come.
With `control`, far's bookmark is ahead on both shards.
"""
import time
from pathlib import Path

from dev_rig import DevCluster
from script import CONTROL, judge


def take(client, count, **options):
    got = []
    with client.session().join_group("billing", client.topic("sales"), **options) as member:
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
        sales, session = east.create_topic("sales", 2), east.session()
        for number in range(20):
            session.append(sales.shards, str(number))
        time.sleep(1)
        reader = session.read(sales)
        Path(cluster.top, "start").write_text(reader.bookmark)
        assert len(list(reader)) == 20
        Path(cluster.top, "end").write_text(reader.bookmark)
        for shard, place in enumerate(["end", "end" if CONTROL else "start"]):
            Path(cluster.top, str(shard)).write_text(cluster.must("bookmark", "split", place, "--shard", f"sales/{shard}"))
        uneven = cluster.must("bookmark", "join", "0", "1").strip()
        session.trim(sales.shards[0], reader.bookmark)
        cluster.fault("split", "east", "far")
        time.sleep(2)
        done = take(east, 5, start="oldest") + take(far, 5, start=uneven)
        assert done == list(range(5)), done
        cluster.fault("heal")
        time.sleep(4)
        done += take(east, 99)
        missing = sorted(set(range(20)) - set(done))
        print("no member got", missing, "and the lag is", east.describe_group("billing").lag_entries)
        return bool(missing)


judge(case, seconds=None)
