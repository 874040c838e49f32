"""A Kafka group with no commits cannot join in east, because it once committed in far on a topic that has been deleted.

The group reads `orders` in far, and leaves. The topic is deleted and made again, and both regions list no commit of the group.
Its consumer in east gets `POLICY_VIOLATION` for every `JoinGroup`, as if its offsets would fall. They would rise by 2^43.
With `control`, the group had read the old topic in east.

Promise: KAFKA_GROUPS.md, "Deleting a topic deletes groups' commits for it too", and "Another region takes over". 0.7.0 passes.
Cause: `refusal_of_takeover` (crates/kafka/src/group/policy.rs:132, from BUG-5305's review) looks at all stored commits, and not only
at those that `Commit::predates` leaves, as `OffsetFetch` does.
"""

import time

from kafka_rig import KafkaCluster, Member, eventually
from script import CONTROL, judge, say, wait_until


def shows_bug():
    cluster = KafkaCluster(nodes=1, lanes=2).healthy()
    east, far = cluster.kafka("east"), cluster.kafka("far")
    first = east if CONTROL else far
    first.create("orders")
    first.send("orders", ["old"])
    assert first.work("billing", "orders", 1, auto_offset_reset="earliest") == ["old"]
    cluster.must("topic", "delete", "orders", "--yes")
    cluster.must("topic", "create", "orders", "--shards", 1)
    cluster.must("append", "--topic", "orders", "new")
    time.sleep(3)
    eventually(lambda: east.committed("billing") == far.committed("billing") == {})
    member = Member(east, "billing", "orders", auto_offset_reset="earliest")
    wait_until(member.values, 25)
    say("east's consumer got", member.values(), {it[2] for it in member.events if it[1] == "error"})
    member.stop()
    return member.values() != ["new"]


judge(shows_bug, 120)
