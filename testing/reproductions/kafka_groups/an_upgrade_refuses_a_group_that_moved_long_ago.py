"""After the upgrade, a group that has long worked in east is refused a partition, since its last commit there was made in far.

Under the last release ($LAST_RELEASE), a group moves from far to east, and works and commits there. One of its partitions is quiet,
so librdkafka commits nothing for it. The cluster is stopped, and started with the new program. The group's next member gets
POLICY_VIOLATION for that partition, and never reads it, though the group has not moved since.

The promise, in docs/OPERATIONS.md, "Upgrade": Kafka's clients can keep running, and need only retry. Groups keep their commits.
The changelog's steps say nothing of the mark, and the last release cannot set it.

The cause: crates/kafka/src/group/resumption.rs:118 judges each partition by the region of its own last commit, however long ago
the group moved, and though it has since committed here.

With `control`, the cluster is started with the old program again.
"""

import os
from pathlib import Path

from dev_rig import DevCluster
from kafka_rig import Kafka, Member, eventually
from script import CONTROL, folder, judge, say, wait_until


def shows_bug() -> bool:
    old, home = os.environ["LAST_RELEASE"], Path(folder())
    cluster = DevCluster(regions="east,far", nodes=1, lanes=2, program=old, home=home).healthy()
    east, far = Kafka(cluster.bootstrap("east")), Kafka(cluster.bootstrap("far"))
    far.create("orders", 2)
    for partition in 0, 1:
        far.send("orders", [f"far {partition}"], partition)
    assert len(far.work("billing", "orders", 2, auto_offset_reset="earliest")) == 2
    cluster.must("group", "move", "billing", "--kafka", "--region", "east")
    east.send("orders", ["east 0"], 0)
    assert east.work("billing", "orders", 1) == ["east 0"]
    cluster.close()

    cluster = DevCluster(regions=None, nodes=None, lanes=None, program=old if CONTROL else None, home=home).healthy()
    east = Kafka(cluster.bootstrap("east"))
    member = Member(east, "billing", "orders")
    eventually(lambda: member.events)
    for partition in 0, 1:
        east.send("orders", [f"new {partition}"], partition)
    wait_until(lambda: len(member.values()) == 2, 12)
    say("after the restart it got", member.values(), [it[1:] for it in member.events])
    return sorted(member.values()) != ["new 0", "new 1"]


judge(shows_bug, 170)
