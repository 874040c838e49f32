"""A Kafka group consumes a topic, and stops. The topic is deleted and created again. The group has never subscribed to the new one,
and lists no commit, so it must not hold back a trim of it. With `control`, the new topic has another name.
"""

import time

from kafka_rig import KafkaCluster, eventually
from script import CONTROL, judge


def test():
    cluster, new = KafkaCluster(regions="east"), "other" if CONTROL else "orders"
    kafka = cluster.kafka()
    kafka.create("orders")
    kafka.send("orders", range(5))
    assert len(kafka.work("billing", "orders", 5, auto_offset_reset="earliest")) == 5
    kafka.delete("orders")
    time.sleep(1)
    eventually(lambda: kafka.create(new) or True)
    kafka = cluster.kafka()
    kafka.send(new, range(5))
    print("the group's commits:", kafka.committed("billing"))
    cluster.must("read", "--topic", new, "--bookmark", "place")
    cluster.must("snapshot", "save", "state", "--bookmark", "place", input="state")
    print(cluster.must("snapshot", "trim", "state", "--topic", new).splitlines()[0])
    first, end = kafka.range(new)
    return first < end


judge(test)
