"""A group moves with nothing skipped (GROUPS.md, "Regions"; promise 14).

A group runs in every region, and east's worker is 20 orders behind. Far has trimmed its copy of those, and its first member joins
from `oldest`, and gets and commits nothing. A plain move then gives east the group. East still has the orders, and no region has
done them, so it must get them. With `control`, no member joins in far.
"""
import contextlib
import time

import sennit
from dev_rig import DevCluster
from script import CONTROL, judge


def work(client, **options):
    with client.session().join_group("cache", client.topic("orders"), follow=False, **options) as member:
        return [int(it.data) for it in member]


def case():
    with DevCluster("--lanes", "2", regions="east,far") as cluster:
        east, far = cluster.connect("east"), cluster.connect("far")
        orders = east.create_topic("orders", 1)
        work(east)
        east.move_group("cache", every_region=True)
        for number in range(20):
            east.session().append(orders, str(number))
        time.sleep(1)
        reader = far.session().read(far.topic("orders"))
        assert len(list(reader)) == 20
        far.session().trim(far.topic("orders"), reader.bookmark)
        if not CONTROL:
            with contextlib.suppress(sennit.Trimmed):
                assert work(far, start="oldest") == []
        time.sleep(1)
        east.move_group("cache")
        assert len(list(east.session().read(orders))) == 20
        got = work(east)
        print(f"east can read all 20 orders, its member got {len(got)}, and its lag is", east.describe_group("cache").lag_entries)
        return len(got) < 20


judge(case, seconds=None)
