"""KAFKA_GROUPS.md: "to run Connect in each [region], give each region its own group id". Two workers do just that.
Each has a source connector for its own machine's file. Far's takes east's place in the file for its own, and skips lines.
With `control`, each region also has its own three storage topics, which no page asks for.
"""

import os
import time

from apache_rig import Worker
from kafka_requests import values_of
from kafka_rig import KafkaCluster, eventually
from script import CONTROL, folder, judge


def test():
    cluster = KafkaCluster()
    cluster.kafka().create("orders")
    wanted = []
    for number, (region, count) in enumerate([("east", 100), ("far", 150)]):
        kafka, lines = cluster.kafka(region), [f"{region:4} {n:03}" for n in range(count)]
        # The worker's working folder stands for its machine.
        os.chdir(folder())
        with open("orders.log", "w") as file:
            file.writelines(f"{line}\n" for line in lines)
        worker = Worker(kafka, number, group=f"workers-{region}", storage=f"connect-{region}" if CONTROL else "connect")
        worker.add("source", "FileStreamSource", file="orders.log", topic="orders")
        eventually(lambda kafka=kafka, last=lines[-1]: last in values_of(kafka, "orders"), 60)
        wanted += lines
        time.sleep(5)
    missing = sorted(set(wanted) - set(values_of(kafka, "orders")))
    print(f"{len(missing)} of {len(wanted)} lines were never stored", missing[:1], missing[-1:])
    return bool(missing)


judge(test)
