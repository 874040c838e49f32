"""Two static members, the leader among them, restart together with the same topics. A third loses its partitions.

Eight groups do this side by side. With `control`, the two restart a second apart.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from kafka_rig import KafkaCluster, Member, eventually
from script import CONTROL, judge


def test():
    kafka = KafkaCluster(regions="east").kafka()
    kafka.create("orders", 4)

    def is_rebalanced(group):
        def start(name):
            return Member(kafka, group, "orders", group_instance_id=name, heartbeat_interval_ms=500)

        leader = start("a")
        eventually(lambda: leader.events)
        second, third = start("b"), start("c")
        eventually(lambda: second.events and third.events)
        time.sleep(2)
        third.events.clear()
        leader.stop()
        second.stop()
        leader = start("a")
        time.sleep(CONTROL)
        second = start("b")
        eventually(lambda: leader.events and second.events)
        time.sleep(2)
        return bool(third.events)

    rebalanced = sum(ThreadPoolExecutor(8).map(is_rebalanced, [f"group-{n}" for n in range(8)]))
    print(f"{rebalanced} of 8 groups rebalanced")
    return rebalanced > 0


judge(test)
