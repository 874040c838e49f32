"""A Kafka group that both sides of a split create is given lower offsets in east, though nobody accepted that.

Far commits its offset 2^39 + 4 of partition 0, and east commits on partition 1. After the heal, east answers 4 for partition 0.
With `control` there is no split, and an operator moves the group to east between the same two commits.

Promise: docs/KAFKA_GROUPS.md, "When a move would lower offsets": its consumers get `POLICY_VIOLATION`.
Cause: `Falls::judged` (crates/kafka/src/group/falls.rs) takes a group with no mark for one that an earlier release moved. But a
rival's claim wins with no `move_here`, so it has no mark either (BUG-5880's fix).
"""

import time

from confluent_kafka import KafkaError, TopicPartition
from kafka_rig import KafkaCluster, eventually
from script import CONTROL, judge, say
from wire import Connection


def commit(kafka, partition, offset):
    consumer = kafka.consumer("billing")
    consumer.commit(offsets=[TopicPartition("orders", partition, kafka.first_offset + offset)], asynchronous=False)
    consumer.close()


def test():
    cluster = KafkaCluster("--rtt", "20ms", nodes=1, lanes=2)
    east, far = cluster.kafka(), cluster.kafka("far")
    east.create("orders", 2)
    eventually(lambda: far.has("orders"))
    for partition in range(2):
        far.send("orders", range(10), partition)
    east.consumer("other").commit(offsets=[TopicPartition("orders", 0, 0)], asynchronous=False)
    time.sleep(2)
    if not CONTROL:
        cluster.fault("split", "east", "far")
        time.sleep(3)
    commit(far, 0, 4)
    if CONTROL:
        time.sleep(2)
        cluster.must("group", "move", "billing", "--kafka")
    commit(east, 1, 1)
    commit(east, 1, 2)
    cluster.fault("heal")
    eventually(lambda: ("orders", 0) in east.committed("billing"))
    time.sleep(3)
    error, offset = Connection(east.bootstrap).committed("billing", "orders")
    say(f"east gives far's commit as offset {offset}, with error {error}")
    assert error in (0, KafkaError.POLICY_VIOLATION)
    return error == 0 and offset == 4


judge(test, 90)
