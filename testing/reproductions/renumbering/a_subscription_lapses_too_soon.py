"""A trim behind a snapshot "takes nothing of a subscribed partition that has no commit yet" (KAFKA_GROUPS.md).

A member runs on while its topic is deleted and created again. It gets the new topic's records, and stops before it commits.
With `merged`, it subscribes to a merge of two topics and stops, and only the OTHER topic is deleted and created again.
With `control`, no topic is deleted.
"""

import sys
import time

from kafka_rig import KafkaCluster, Member, eventually
from script import CONTROL, judge

IS_MERGED = "merged" in sys.argv[1:]


def test():
    cluster = KafkaCluster(regions="east")
    kafka = cluster.kafka()

    def renew(topic):
        if not CONTROL:
            kafka.delete(topic)
            eventually(lambda: kafka.create(topic) or True)

    kafka.create("orders")
    kafka.create("refunds")
    topic = "_merged.orders__refunds" if IS_MERGED else "orders"
    member = Member(kafka, "billing", topic, enable_auto_commit=False, auto_offset_reset="earliest")
    eventually(lambda: member.events)
    time.sleep(1)
    if not IS_MERGED:
        renew("orders")
    kafka.send("orders", range(5))
    eventually(lambda: len(member.got) == 5)
    member.stop()
    print("the member's events:", [it[1:] for it in member.events])
    if IS_MERGED:
        renew("refunds")
    time.sleep(3)
    cluster.must("read", "--topic", "orders", "--bookmark", "place")
    cluster.must("snapshot", "save", "state", "--bookmark", "place", input="state")
    print(cluster.must("snapshot", "trim", "state", "--topic", "orders").splitlines()[0])
    got = cluster.kafka().work("billing", topic, 5, seconds=4, auto_offset_reset="earliest")
    print(f"the restarted member got {len(got)} of the 5 uncommitted records")
    return len(got) < 5


judge(test)
