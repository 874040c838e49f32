"""A group works in east, and has a standby in far. Both start from `oldest`. The group was reset once, long before.

A split outlasts the retention of 20 s, and far's member restarts. Nobody forces a move, so no order may be invoiced twice.
With `control` the member restarts 5 s into the split.
"""
import threading
import time
from collections import Counter

from script import CONTROL, background, main, say, wait_until
from split_rig import SplitCluster


def case(folder):
    import sennit

    cluster = SplitCluster(folder, {"east": 3, "far": 3}, "--retain-age", "20s").deploy()
    cluster.must("--region", "east", "topic", "create", "orders", "--shards", 4)
    cluster.must("--region", "east", "topic", "create", "invoices", "--shards", 1, "--retain", "forever")
    cluster.must("--region", "east", "read", "--topic", "orders", "--group", "billing")
    cluster.must("--region", "east", "group", "reset", "billing", "--to", "end")

    def bill(region, stop):
        client = cluster.connect(region)
        while not stop.is_set():
            try:
                with client.session().join_group("billing", client.topic("orders"), start="oldest") as member:
                    say(f"{region}'s member joined, and", f"stands by: {member.standing_by}" if member.standing_by else "works")
                    while not stop.is_set():
                        try:
                            batch = member.batch(timeout=0.3)
                        except TimeoutError:
                            continue
                        member.commit_with(client.topic("invoices"), b" ".join(it.data for it in batch))
            except sennit.SennitError as error:
                say(region, repr(error))
                time.sleep(1)

    first = threading.Event()
    background(bill, "east", threading.Event())
    time.sleep(3)
    standby = background(bill, "far", first)
    time.sleep(4)
    cluster.split(("east", "far"))
    cluster.must("--region", "far", "append", "--topic", "orders", input="".join(f"{n}\n" for n in range(50)))
    time.sleep(5 if CONTROL else 30)
    first.set()
    standby.join(20)
    background(bill, "far", threading.Event())
    time.sleep(13)
    cluster.heal()

    east = cluster.connect("east")
    def invoiced():
        return Counter(order for it in east.session().read(east.topic("invoices")) for order in it.data.split())
    assert wait_until(lambda: len(invoiced()) == 50, 60)
    time.sleep(8)
    say(cluster.run("status").stdout.split("\ngroups\n")[-1], cluster.run("--region", "east", "group", "describe", "billing").stdout)
    twice = sum(count > 1 for count in invoiced().values())
    return [f"{twice} of 50 orders were invoiced twice"] if twice else []


main(case)
