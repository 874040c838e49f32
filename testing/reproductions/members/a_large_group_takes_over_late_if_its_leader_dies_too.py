"""A live member takes over from a dead one within 5 s (promise 14).

In a group of 15, the working member is killed, and 2.8 s later so is the leader, which is the standby with the lowest id.
With `control`, the second to be killed is another standby.
"""
import subprocess
import sys
import time

import sennit
from dev_rig import DevCluster
from script import CONTROL, judge


def worker(file):
    client = sennit.connect(file)
    member = client.session().join_group("billing", client.topic("orders"))
    print(member.id, flush=True)
    for order in member:
        member.commit_with(client.topic("invoices"), order.data)


def case():
    workers = {}
    with DevCluster("--lanes", "2") as cluster:
        def start():
            child = subprocess.Popen([sys.executable, __file__, "worker", cluster.file], stdout=subprocess.PIPE, text=True)
            workers[child.stdout.readline().strip()] = child

        try:
            client, delays = cluster.connect(), []
            orders = client.create_topic("orders", 1)
            invoices = client.session().read(client.create_topic("invoices", 1), follow=True)
            for _ in range(3):
                while len(workers) < 15:
                    start()
                time.sleep(3)
                (owner,) = [it for it, shards in client.describe_group("billing").members.items() if shards]
                workers.pop(owner).kill()
                died_at = time.monotonic()
                client.session().append(orders, "order")
                time.sleep(2.8)
                workers.pop((max if CONTROL else min)(workers)).kill()
                invoices.batch(timeout=30)
                delays.append(round(time.monotonic() - died_at, 2))
                # The leader may have taken over just before it died, and must then be replaced too.
                client.session().append(orders, "order")
                invoices.batch(timeout=5)
        finally:
            for child in workers.values():
                child.kill()
        print("seconds from the death to the takeover:", delays)
        return max(delays) > 5


if sys.argv[1:2] == ["worker"]:
    worker(sys.argv[2])
else:
    judge(case, seconds=None)
