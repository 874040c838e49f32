"""One of three nodes is dead, so every partition has two of its three replicas. `kafka-topics --under-replicated-partitions`
lists none, and `--at-min-isr-partitions` crashes. With `control` no node is killed, and only the first is run.
"""

import time

from apache_rig import java
from kafka_rig import KafkaCluster
from script import CONTROL, folder, judge


def test():
    cluster = KafkaCluster(regions="east")
    kafka = cluster.kafka()
    kafka.create("orders", 4)
    if not CONTROL:
        cluster.fault("kill", "east-3")
    time.sleep(10)
    wrong = False
    for flag in ["--under-replicated-partitions"] + ["--at-min-isr-partitions"] * (not CONTROL):
        log, address = f"{folder()}/log", cluster.nodes["east-1"]["kafka"]
        status = java("org.apache.kafka.tools.TopicCommand", "--bootstrap-server", address, "--describe", flag, log=log).wait()
        output = open(log).read()
        listed = output.count("Partition: ")
        print(f"{flag} exits {status}, and lists {listed} of 4 partitions. {output[:200]}")
        wrong |= status != 0 or listed != (0 if CONTROL else 4)
    return wrong


judge(test)
