"""A merged topic's commit, which went with its deleted topic, stops every trim behind a snapshot of the next topic of that name.

A consumer that assigns itself `_merged.orders` commits. The topic is deleted and created again, and the group shows no commit.
`sennit snapshot trim` then takes nothing of the new topic, on account of that group. Release 0.7.0 trims it.

The promise, in docs/KAFKA_GROUPS.md: "Deleting a topic deletes groups' commits for it too". BUG-5304 says that `Commit::predates`
decides that "for OffsetFetch, snapshots and trims alike".

The cause: `rewind_to_merged_offsets` (crates/client/src/recipes/kafka_groups/mod.rs:235) does not ask `predates`, as
`rewind_to_group` does. It widens the dead bookmark to the new topic's beginning. It runs only with several regions.

With `control`, the commit is for the plain topic.
"""

from kafka_requests import Wire
from kafka_rig import KafkaCluster, eventually
from script import CONTROL, folder, judge, say


def shows_bug() -> bool:
    cluster = KafkaCluster(nodes=1, lanes=2).healthy()
    east, bookmark = cluster.kafka("east"), folder() + "/bookmark"
    east.create("orders")
    east.send("orders", range(3))
    east.committed("billing")
    eventually(lambda: Wire(east.bootstrap).commit("billing", "orders" if CONTROL else "_merged.orders", 0, 3) == 0)
    east.delete("orders")
    eventually(lambda: east.create("orders") or True)
    cluster.must("append", "--topic", "orders", input="a\nb\nc\n")
    eventually(lambda: not east.committed("billing") and east.range("_merged.orders"))
    cluster.must("read", "--topic", "orders", "--bookmark", bookmark)
    cluster.must("snapshot", "save", "totals", "--bookmark", bookmark, input="state")
    cluster.show("snapshot", "trim", "totals", "--topic", "orders")
    first, end = east.range("orders")
    say("the group has the commits", east.committed("billing"), "and the topic keeps", end - first)
    return end > first


judge(shows_bug, 120)
