"""A moved merged group skips records that are kept, with no error, if its commit is inside an atomic entry.

A group that accepts repeats reads a merged topic in east, and commits between two records of an atomic entry. Far trims only one
of the topics, so the merged topic begins after records of the other, which far still keeps and the group has not had.
The group moves, and is given the first offset, with no refusal. One record earlier or later, its commit would be refused.

The promise, in docs/KAFKA_GROUPS.md: "A group that moves skips nothing ... If that record lies before the partition's first offset
there, as after a trim, the consumer gets POLICY_VIOLATION". BUG-5303 says that "no mark or --force lifts that".

The cause: crates/kafka/src/group/resumption.rs:121 has `doubt.or(flaw)`, so a bound's `UnknownRepeats` hides `Skips`, and
group/policy.rs:79 lets that pass. The same line hides it for a commit before a gap, and for a provisional one.

With `control`, the commit is just after the atomic entry. With `force`, the group is forced, and has no mark.
"""

import sys

from kafka_requests import Wire
from kafka_rig import KafkaCluster, Member, eventually
from script import CONTROL, judge, say, wait_until

MERGED = "_merged.notes__orders"


def shows_bug() -> bool:
    cluster = KafkaCluster(nodes=1, lanes=2).healthy()
    east, far = cluster.kafka("east"), cluster.kafka("far")
    east.create("orders")
    east.create("notes")
    if "force" not in sys.argv:
        cluster.must("group", "repeats", "billing", "accept", "--kafka")
    cluster.must("append", "--shard", "notes/0,orders/0", "transfer")
    east.send("orders", [f"order {it}" for it in range(5)])
    cluster.must("append", "--topic", "notes", "note")
    consumer = east.consumer("billing", auto_offset_reset="earliest")
    consumer.subscribe([MERGED])
    for _ in range(2 if CONTROL else 1):
        message = consumer.poll(30)
        assert not message.error(), message.error()
    consumer.commit(message, asynchronous=False)
    consumer.close()
    eventually(lambda: far.range(MERGED)[1] == 8 and far.committed("billing"))
    far.delete_records("notes", 2)
    cluster.must("group", "move", "billing", "--kafka", "--region", "far", *["--force"] * ("force" in sys.argv))
    say("far gives", Wire(far.bootstrap).committed("billing", MERGED, 0), "and keeps", cluster.values("orders", "--region", "far"))
    member = Member(far, "billing", MERGED, auto_offset_reset="error")
    far.send("orders", ["later"])
    wait_until(lambda: "later" in member.values() or any(it[1] == "error" for it in member.events), 20)
    errors = [it[2] for it in member.events if it[1] == "error"]
    say("the member got", member.values(), "and the errors", errors)
    assert errors or member.values()
    return not errors and "order 0" not in member.values()


judge(shows_bug, 170)
