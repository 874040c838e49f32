"""Two regions create one topic in a split, with 4 and 12 shards. After the heal, a Kafka producer that places keys as
KAFKA.md says must have every record accepted, in both regions. With `control` both ask for 12.
"""

import collections
import time

from kafka_rig import KafkaCluster
from script import CONTROL, judge


def test():
    cluster = KafkaCluster()
    cluster.fault("split", "east", "far")
    for region, shards in ("east", 12 if CONTROL else 4), ("far", 12):
        cluster.must("--region", region, "topic", "create", "orders", "--shards", shards)
    cluster.fault("heal")
    cluster.must("status", "--wait", 60)
    time.sleep(5)
    refused = 0
    for region in "east", "far":
        producer, outcomes = cluster.kafka(region).producer(partitioner="murmur2_random"), collections.Counter()
        for n in range(60):
            producer.produce("orders", "x", f"key-{n}", on_delivery=lambda error, _: outcomes.update([error.name() if error else "ok"]))  # noqa: B023
            assert producer.flush(30) == 0
        print(region, dict(outcomes))
        refused += 60 - outcomes["ok"]
    return refused > 0


judge(test)
