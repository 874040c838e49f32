"""A group that is behind a trim gets `Trimmed`, and only its first member's `start` counts (GROUPS.md, "Retention").

A group runs in every region. East's worker always gives `start="oldest"`, and has committed since the move. The group is reset,
and ten orders that it has yet to get are trimmed. The worker must get `Trimmed`. With `control`, there is no reset.
"""
import time

import sennit
from dev_rig import DevCluster
from script import CONTROL, judge


def work(client):
    with client.session().join_group("cache", client.topic("orders"), start="oldest", follow=False) as member:
        got = [int(it.data) for it in member]
        member.commit()
    return got


def case():
    with DevCluster("--lanes", "2", regions="east,far") as cluster:
        east = cluster.connect("east")
        orders, session = east.create_topic("orders", 1), east.session()
        work(east)
        east.move_group("cache", every_region=True)
        session.append(orders, "0")
        assert work(east) == [0]
        if not CONTROL:
            east.reset_group("cache", "end")
        for number in range(1, 11):
            session.append(orders, str(number))
        reader = session.read(orders)
        assert len(list(reader)) == 11
        session.trim(orders, reader.bookmark)
        session.append(orders, "11")
        time.sleep(1)
        try:
            print("with no error, the worker got", work(east))
            return True
        except sennit.Trimmed:
            return False


judge(case, seconds=None)
