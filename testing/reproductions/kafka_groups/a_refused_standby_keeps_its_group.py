"""A standby in an earlier region takes a group that it may not work on, and then keeps the group's own region from working.

A group works in far, with a standby in east. Far's consumer is restarted, as in a deployment. Meanwhile the standby takes the group,
and is refused its offsets, since they are lower. It stays a member, so far's consumer stands by when it returns, with no error.
No region processes anything until an operator acts. With release 0.7.0 the standby works.

The promise, in docs/KAFKA_GROUPS.md: "Another region takes over a few seconds after the last working member has left".
BUG-5305 says that a group "needs that mark before it can take over in an earlier region". It takes over without, and then cannot work.

The cause: only OffsetFetch knows of lower offsets (crates/kafka/src/group/policy.rs:61). `move_here` (group/takeover.rs:57) gives
a client the group without asking whether it would be refused, and a refused member keeps the group busy.

With `control`, the group accepts lower offsets.
"""

from kafka_rig import KafkaCluster, Member, eventually
from script import CONTROL, judge, say, wait_until


def shows_bug() -> bool:
    cluster = KafkaCluster(nodes=1, lanes=2).healthy()
    east, far = cluster.kafka("east"), cluster.kafka("far")
    far.create("orders")
    if CONTROL:
        cluster.must("group", "lower-offsets", "billing", "accept", "--kafka")
    far.send("orders", range(5))
    first = Member(far, "billing", "orders", auto_offset_reset="earliest")
    eventually(lambda: len(first.values()) == 5)
    standby = Member(east, "billing", "orders", auto_offset_reset="earliest")
    first.stop()
    wait_until(lambda: any(it[1:] == ("assign", 1) for it in standby.events), 15)
    second = Member(far, "billing", "orders", auto_offset_reset="earliest")
    far.send("orders", range(5, 10))
    is_done = wait_until(lambda: "9" in standby.values() + second.values(), 25)
    say("east's standby got", standby.values(), [it[1:] for it in standby.events])
    say("far's restarted consumer got", second.values(), [it[1:] for it in second.events])
    return not is_done


judge(shows_bug, 170)
