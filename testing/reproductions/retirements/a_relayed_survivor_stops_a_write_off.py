"""Regions that are in touch through a third must settle topics and names, though some other region is retired.

The link between east and west is cut, and central relays. Far is retired without loss. The bug: east and west never write it off, so no
new topic settles there, no new writer's name is confirmed, and no deleted name is freed. With `control`, far is not retired.
"""
import time

import sennit
from deployment_rig import Deployment
from script import CONTROL, main


def case(folder):
    cluster = Deployment(folder, {"east": 1, "central": 1, "west": 1, "far": 1}, relayed=True).deploy()
    cluster.cut(("east", "west"))
    time.sleep(2)
    if not CONTROL:
        cluster.must("admin", "retire", "far", "--yes")
        cluster.kill("far-1")
    east, faults = cluster.connect("east", timeout=5), []
    east.create_topic("accounts", 2)
    east.create_topic("scratch", 1)
    east.delete_topic("scratch")
    time.sleep(12)
    if not cluster.connect("east").topic("accounts").settled:
        faults.append("a new topic does not settle")
    try:
        east.create_topic("scratch", 1)
    except sennit.SennitError as error:
        faults.append(f"create_topic failed: {error}")
    try:
        east.writer("payroll").append(1, 0, "one")
        east.writer("payroll").was_committed(2, 0)
    except sennit.SennitError as error:
        faults.append(f"a new writer failed: {error}")
    return faults


main(case)
