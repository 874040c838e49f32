"""A producer that never retries has its acknowledged records stored out of order, if its leader pauses for 2 s.

It has no idempotence, `retries=0`, and asks for metadata twice a second. With `control`, the leader is killed instead.
"""

import time
from itertools import pairwise

from kafka_requests import values_of
from kafka_rig import KafkaCluster
from script import CONTROL, judge


def test():
    cluster = KafkaCluster(regions="east", nodes=4, lanes=1)
    kafka = cluster.kafka()
    kafka.create("prices")
    producer, acknowledged = kafka.producer(enable_idempotence=False, retries=0, topic_metadata_refresh_interval_ms=500), set()
    metadata = producer.list_topics("prices", timeout=20)
    node = cluster.node_at(metadata.brokers[metadata.topics["prices"].partitions[0].leader].port)
    for number in range(50):
        if number == 10:
            cluster.fault("kill" if CONTROL else "pause", node)
        if number == 30:
            cluster.fault("restart" if CONTROL else "resume", node)
        producer.produce("prices", str(number), on_delivery=lambda error, it: error or acknowledged.add(int(it.value())))
        time.sleep(0.1)
    assert producer.flush(30) == 0
    stored = [int(it) for it in values_of(kafka, "prices") if int(it) in acknowledged]
    print("acknowledged, as stored:", stored)
    return any(one > other for one, other in pairwise(stored))


judge(test)
