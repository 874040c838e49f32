"""In one region, a group's coordinator is paused, and a second member starts. The first member's session has not ended,
so no record may go to both. With `control` another node is paused.
"""

import time

from kafka_rig import Kafka, KafkaCluster, Member, eventually
from script import CONTROL, judge


def test():
    cluster = KafkaCluster(regions="east", nodes=4)
    east = cluster.kafka()
    east.create("orders", 8)
    first = Member(east, "billing", "orders", auto_offset_reset="earliest")
    eventually(lambda: first.events)
    time.sleep(3)
    node = cluster.node_at(east.describe("billing").coordinator.port)
    if CONTROL:
        node = next(name for name in cluster.nodes if name != node)
    cluster.fault("pause", node)
    began = time.time()
    time.sleep(3)
    rest = Kafka(",".join(it["kafka"] for name, it in cluster.nodes.items() if name != node))
    second, producer, sent_at = Member(rest, "billing", "orders", auto_offset_reset="earliest"), rest.producer(), {}
    while time.time() < began + 60:
        sent_at[value := str(len(sent_at))] = time.time()
        producer.produce("orders", value, partition=len(sent_at) % 8)
        time.sleep(0.02)
    for member in first, second:
        print([(round(at - began, 1), *event) for at, *event in member.events])
    assert second.got, "the second member never worked"
    # These did not exist when the second began, so they are no replay of work that lacked a commit.
    both = [it for it in set(first.values()) & set(second.values()) if sent_at[it] > second.got[0][0]]
    print(len(both), "records that were written after the second member began went to both")
    return bool(both)


judge(test)
