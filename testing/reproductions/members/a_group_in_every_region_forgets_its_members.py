"""A member that joins a causal group stands by, and `describe` names the region's members (GROUPS.md, "Order" and "Rebalancing").

The group runs in every region, and has a live member in each. Whenever far's plan is the last in the log, east is said to have no
members, and a newcomer takes every shard from east's member in the middle of its work. With `control`, far has no member.
"""
import time

import sennit
from dev_rig import DevCluster
from script import CONTROL, judge


def case():
    with DevCluster("--lanes", "2", regions="east,far") as cluster:
        east, far = cluster.connect("east"), cluster.connect("far")
        orders = east.create_topic("orders", 2)
        east.session().append(orders, "order")
        east.session().join_group("cache", orders).leave()
        east.move_group("cache", every_region=True)
        first = east.session().join_group("cache", orders)
        first.batch(timeout=10)
        time.sleep(1)
        _remote = CONTROL or far.session().join_group("cache", far.topic("orders"))
        time.sleep(1)
        members = east.describe_group("cache").members
        print(f"east's member is alive and has {len(first.shards)} shards; describe gives the members {members}")
        second = east.session().join_group("cache", orders)
        print(f"the newcomer has {len(second.shards)} shards")
        try:
            first.commit()
        except sennit.Replaced:
            print("the live member was replaced, and the newcomer gets", [it.data for it in second.batch(timeout=5)])
            return True
        return not members


judge(case, seconds=None)
