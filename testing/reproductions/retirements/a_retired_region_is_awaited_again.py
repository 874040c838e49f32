"""BUG-3633 still shows wherever no controller has recorded the write-off.

Far is retired and shut down under $RELEASE_0_5. East makes a topic, which settles, and deletes another.
Then east is upgraded, which splits it from central until that is upgraded too. The bug: east waits for far's word again.
With `controller` there is no upgrade. Only east's controller lacks its link to central while far is retired, and a split follows later.
With `control`, central is upgraded before the split, or the controller keeps its link until then.
"""
import os
import sys
import time

import sennit
from deployment_rig import Deployment
from script import CONTROL, main, say


def part_roles(cluster):
    """Returns east's controller, once another node heads the epoch lane."""
    for _ in range(5):
        status = cluster.status("--wait", 30)
        leader = status["regions"][0]["leader"]
        if leader != status["epoch_lanes"][0]["head"]:
            return leader
        cluster.roll([leader])
    raise AssertionError("one node kept both roles")


def case(folder):
    is_upgrade = "controller" not in sys.argv
    program = os.environ["RELEASE_0_5"] if is_upgrade else None
    cluster = Deployment(folder, {"east": 3, "central": 1, "far": 1}, relayed=True, program=program).deploy()
    if not is_upgrade:
        cluster.cut(*[(part_roles(cluster), "central")] * (not CONTROL))
    cluster.must("admin", "retire", "far", "--yes")
    cluster.kill("far-1")
    time.sleep(6)
    cluster.must("topic", "create", "accounts", "--shards", 8)
    cluster.must("topic", "create", "scratch", "--shards", 1)
    cluster.must("topic", "delete", "scratch", "--yes")
    time.sleep(2)
    head = cluster.status()["epoch_lanes"][0]["head"]
    assert cluster.http(head, "GET", "/v1/topics/accounts")[1]["settled"], "the topic never settled"
    if is_upgrade:
        cluster.program = os.environ["SENNIT"]
        for region in ["east", "central"][: 1 + CONTROL]:
            cluster.stop(*cluster.nodes(region))
            cluster.start(*cluster.nodes(region))
        time.sleep(8)
    if CONTROL or not is_upgrade:
        cluster.cut(("east", "*"))
    time.sleep(3)

    east, faults = cluster.connect("east", timeout=5), []
    if not east.topic("accounts").settled:
        faults.append("a settled topic is unsettled")
    try:
        say("created", east.create_topic("scratch", 1))
    except sennit.SennitError as error:
        faults.append(f"create_topic failed: {error}")
    return faults


main(case)
