"""A region that was retired long ago must cost the others nothing in a later split.

Far is retired and shut down. Then east makes a topic and a named writer, and deletes another topic, and central hears of it all.
Then east and central are split. The bug: east waits for far's word again. The writer cannot learn that a number was not committed,
the deleted name cannot be used, and a key's bookmark repeats entries. With `control`, far is never retired, and is cut off too.
With `one-node`, there is no split: only the head of east's epoch lane loses its links to central. With `restart`, east only restarts.
"""
import sys
import time

import sennit
from deployment_rig import Deployment
from script import CONTROL, main, say


def case(folder):
    cluster = Deployment(folder, {"east": 3, "central": 3, "far": 3}, relayed=True).deploy()
    if not CONTROL:
        cluster.must("admin", "retire", "far", "--yes")
        cluster.kill(*cluster.nodes("far"))
    time.sleep(6)
    east = cluster.connect("east", timeout=5)
    accounts = east.create_topic("accounts", 8)
    east.create_topic("scratch", 1)
    east.delete_topic("scratch")
    writer = east.writer("payroll")
    writer.append(1, 0, "one")
    assert east.writer("payroll").was_committed(2, 0) is False
    time.sleep(2)
    east = cluster.connect("east", timeout=5)
    for number in range(20):
        east.session().append([accounts.key("ada"), accounts.key(f"payee-{number}")], f"transfer {number}")
    reader = east.session().read(east.topic("accounts").key("ada"))
    assert len(list(reader)) == 20
    cluster.must("status", "--wait", 30)

    head = next(it["head"] for it in cluster.status()["epoch_lanes"] if it["region"] == "east")
    if "restart" in sys.argv:
        cluster.kill(*cluster.nodes("east"))
        cluster.start(*cluster.nodes("east"))
        cluster.must("status", "--wait", 30)
    else:
        cluster.cut((head, "central") if "one-node" in sys.argv else ("east", "*"))
        time.sleep(4)
    east, faults = cluster.connect("east", timeout=5), []
    if again := list(east.session().read(east.topic("accounts").key("ada"), start=reader.bookmark)):
        faults.append(f"a key's bookmark repeated {len(again)} of 20 transfers")
    for what, call in ("was_committed", lambda: east.writer("payroll").was_committed(2, 0)), ("create_topic", lambda: east.create_topic("scratch", 1)):
        try:
            say(what, "gives", call())
        except sennit.SennitError as error:
            faults.append(f"{what} failed: {error}")
    return faults


main(case)
