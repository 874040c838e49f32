"""A pause is no split, and must not give two regions a new group (BUG-4760).

East is cut off, appends 30 MB, and invoices 100 orders in a new group, by force. Every link heals, and far is copying that backlog when
a member starts there. Then the member's process is paused, or with `nodes` far's nodes are. The bug: far creates the group anew, and invoices
those orders again. With `control`, nothing is paused.
"""
import os
import subprocess
import sys
import time
from pathlib import Path

from billing import Biller, force_new_group, invoiced_twice
from deployment_rig import Deployment
from script import CONTROL, main, say, wait_until


def case(folder: Path) -> list[str]:
    cluster = Deployment(folder, {"east": 3, "far": 3}, relayed=True).deploy()
    east = cluster.connect("east")
    orders, _, session = east.create_topic("orders", 4), east.create_topic("invoices", 1), east.session()
    for number in range(100):
        session.append(orders, str(number))
    cluster.connect("far").session().follow(session.context)
    cluster.cut(("east", "far"))
    for number in range(300):
        session.append(number % 16, os.urandom(100_000))
        time.sleep(0.05)
    first = Biller(cluster, "east")
    force_new_group(cluster, "east")
    assert wait_until(lambda: len(first.done) == 100, 30), "east did not invoice the orders"
    cluster.limit_links(600_000)
    cluster.cut()
    far = cluster.connect("far")
    assert wait_until(lambda: list(far.session().read(list(range(16)))), 30), "far gets nothing of east's"
    say("east's backlog is arriving in far, and a member starts there")
    second = Biller(cluster, "far")
    time.sleep(3)
    assert not list(far.session().read(far.topic("invoices"))), "far has caught up too soon"
    if "nodes" in sys.argv and not CONTROL:
        for seconds in (3, 12):
            for node in cluster.nodes("far"):
                cluster.pause(node)
            time.sleep(seconds)
            for node in cluster.nodes("far"):
                cluster.resume(node)
            time.sleep(2)
    elif not CONTROL:
        subprocess.run(f"kill -STOP {os.getpid()}; sleep 11; kill -CONT {os.getpid()}", shell=True, check=True)
    wait_until(lambda: second.done, 12)
    cluster.limit_links(0)
    cluster.connect("far", timeout=60).session().follow(session.context)
    time.sleep(7)
    return invoiced_twice(cluster, "east", 100)


main(case)
