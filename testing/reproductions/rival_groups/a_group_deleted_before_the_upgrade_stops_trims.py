"""A deleted group is forgotten, and holds back no trim behind a snapshot (GROUPS.md, "Steering a group").

$RELEASE_0_5 deletes a group. After the upgrade `status` names no group, so the changelog's step has nothing to do. The deletion's
record then expires. With `control`, the group is deleted after the upgrade instead.
"""
import os
import time

import sennit
from deployment_rig import Deployment
from script import CONTROL, main, say


def case(folder):
    flags = ("--lanes", 2, "--shards", 16, "--retain-age", "20s")
    cluster = Deployment(folder, {"east": 3}, flags, program=os.environ["RELEASE_0_5"]).deploy()
    cluster.must("topic", "create", "orders", "--shards", 1)
    cluster.must("append", "--topic", "orders", "first")
    cluster.must("read", "--topic", "orders", "--group", "billing")
    if not CONTROL:
        cluster.must("group", "delete", "billing")
    cluster.stop(*cluster.nodes())
    cluster.program = os.environ["SENNIT"]
    cluster.start(*cluster.nodes())
    assert not cluster.status("--wait", 60)["warnings"]
    if CONTROL:
        cluster.must("group", "delete", "billing")
    client = cluster.connect("east")
    assert client.groups() == []
    orders, session = client.topic("orders"), client.session()
    for order in range(130):
        session.append(orders, str(order))
        time.sleep(0.2)
    reader = session.read(orders, start="oldest")
    state = str(len(list(reader)))
    session.save_snapshot("count", reader.bookmark() if callable(reader.bookmark) else reader.bookmark, state)
    say("groups:", client.groups(), "warnings:", cluster.status()["warnings"])
    try:
        session.trim_behind_snapshot("count", orders)
    except sennit.SnapshotError as error:
        return [f"the trim failed: {error}"]
    return []


main(case)
