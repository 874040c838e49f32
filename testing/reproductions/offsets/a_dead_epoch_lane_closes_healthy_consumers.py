"""The epoch lane's three nodes die, with some lane that they hold. Brokers must go on serving a partition whose lane is whole.
With `control`, no node dies.
"""

import json
import os
import signal
import time

from confluent_kafka import TopicPartition
from kafka_requests import Wire
from kafka_rig import Kafka, KafkaCluster
from script import CONTROL, judge


def test():
    cluster = KafkaCluster(regions="east", nodes=6, lanes=12)
    kafka = cluster.kafka()
    kafka.create("orders", 12)
    for partition in range(12):
        kafka.send("orders", range(5), partition)
    status, metadata = json.loads(cluster.must("status", "--json", "--wait", 60)), kafka.admin.list_topics("orders")
    dead = set(status["epoch_lanes"][0]["replicas"])
    holders = {n: {cluster.node_at(metadata.brokers[id].port) for id in it.replicas} for n, it in metadata.topics["orders"].partitions.items()}
    print(dead, status["regions"][0]["controller"], dead in holders.values())
    whole = next(n for n, nodes in holders.items() if not nodes & dead)
    address = cluster.nodes[min(holders[whole])]["kafka"]
    wire = Wire(address)
    wire.fetch("orders", whole, 0)
    if not CONTROL:
        for node in status["nodes"]:
            if node["name"] in dead:
                os.kill(node["pid"], signal.SIGSTOP)
        for node in dead:
            cluster.fault("kill", node)
    time.sleep(3)
    for offset in 3, 5:
        try:
            print("a raw fetch:", wire.fetch("orders", whole, offset))
        except OSError as error:
            print("a raw fetch:", error)
    consumer = Kafka(address).consumer("unused")
    consumer.assign([TopicPartition("orders", whole, 0)])
    got = [it for it in consumer.consume(5, 20) if not it.error()]
    print(f"a new consumer got {len(got)} of 5")
    test.consumer = consumer
    return len(got) < 5


judge(test)
