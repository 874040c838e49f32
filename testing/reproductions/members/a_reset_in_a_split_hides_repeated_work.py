"""After a forced move, `status` names the entries that may have been done twice (promise 14).

In a split, far takes the group by force and resets it to the end. Each side then gets and invoices five new orders. After the heal,
far invoices east's five again, and nothing says so. With `old-home`, east makes the reset, which also undoes the move. With
`control` there is no reset.
"""
import collections
import sys
import time

import sennit
from dev_rig import DevCluster
from script import CONTROL, judge


def work(client, member):
    while True:
        try:
            member.commit_with(client.topic("invoices"), b" ".join(it.data for it in member.batch(timeout=2)))
        except sennit.Replaced:
            member.rewind()
        except TimeoutError:
            return


def case():
    with DevCluster("--lanes", "2", regions="east,far") as cluster:
        east, far = cluster.connect("east"), cluster.connect("far")
        east.create_topic("orders", 1)
        invoices = east.create_topic("invoices", 1)
        time.sleep(1)
        members = [(it, it.session().join_group("billing", it.topic("orders"))) for it in (east, far)]
        time.sleep(1)
        cluster.fault("split", "east", "far")
        time.sleep(2)
        far.move_group("billing", force=True)
        if not CONTROL:
            (east if "old-home" in sys.argv else far).reset_group("billing", "end")
        for client, member in members:
            for number in range(5):
                client.session().append(client.topic("orders"), f"{client.region}-{number}")
            work(client, member)
        cluster.fault("heal")
        time.sleep(4)
        for client, member in members:
            work(client, member)
        counts = collections.Counter(order for it in east.session().read(invoices) for order in it.data.decode().split())
        twice, groups = [it for it in counts if counts[it] > 1], [it.describe_group("billing") for it in (east, far)]
        print(f"invoiced twice: {twice}; home: {groups[0].home}; repeated: {[it.repeated for it in groups]}")
        print("status:", [it.strip() for it in cluster.run("status").stdout.splitlines() if "billing" in it])
        return bool(twice) and not any(it.repeated for it in groups)


judge(case, seconds=None)
