"""A group works in east, and has a member standing by in far. The one node that coordinates it in east goes silent.
No record may then be processed by both regions at once, since nobody forced a move, and east's member never left.

    isolate     the node is cut off, where by default it is frozen
    control     another of east's nodes goes silent
"""

import sys
import time

from kafka_rig import KafkaCluster, Member, eventually
from script import CONTROL, judge


def test():
    cluster = KafkaCluster(nodes=4)
    east, far = cluster.kafka("east"), cluster.kafka("far")
    east.create("orders", 8)
    worker = Member(east, "billing", "orders", auto_offset_reset="earliest")
    eventually(lambda: worker.events and far.has("orders"))
    standby = Member(far, "billing", "orders", auto_offset_reset="earliest")
    producer, sent_at = far.producer(), {}

    def produce(seconds):
        deadline = time.time() + seconds
        while time.time() < deadline:
            value = str(len(sent_at))
            sent_at[value] = time.time()
            producer.produce("orders", value, partition=len(sent_at) % 8)
            time.sleep(0.02)

    produce(8)
    assert worker.got and not standby.got
    node = cluster.node_at(east.describe("billing").coordinator.port)
    if CONTROL:
        node = next(name for name in cluster.nodes if name.startswith("east") and name != node)
    cluster.fault("isolate" if "isolate" in sys.argv else "pause", node)
    began = time.time()
    produce(60)
    for name, member in ("east", worker), ("far", standby):
        print(name, [(round(at - began, 1), *rest) for at, *rest in member.events])
    if not standby.got:
        return False
    # These did not exist when far began, so they are no replay of work that lacked a commit.
    both = [it for it in set(worker.values()) & set(standby.values()) if sent_at[it] > standby.got[0][0]]
    print(f"far began {standby.got[0][0] - began:.1f} s after the fault, and east worked until {worker.got[-1][0] - began:.1f} s")
    print(len(both), "records that were written after far began were processed in both regions")
    return bool(both)


judge(test)
