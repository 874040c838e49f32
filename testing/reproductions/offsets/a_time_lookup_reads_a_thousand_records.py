"""A topic has 1,000 records of 900 kB in one partition, and few in another. A consumer asks for their offsets for a time, then four do.
With `control`, the records have 50 bytes.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import KafkaException, TopicPartition
from kafka_rig import KafkaCluster
from script import CONTROL, judge


def test():
    kafka = KafkaCluster("--direct", regions="east", nodes=1).kafka()
    kafka.create("scans", 2)
    for _ in range(50):
        kafka.send("scans", ["x" * (50 if CONTROL else 900_000)] * 20)
    time.sleep(1)
    since = int(time.time() * 1000)
    time.sleep(1)
    for partition in range(2):
        kafka.send("scans", ["new"], partition)

    def ask(_):
        consumer, began = kafka.consumer("unused"), time.monotonic()
        try:
            found = [it.error or it.offset for it in consumer.offsets_for_times([TopicPartition("scans", it, since) for it in range(2)], 20)]
        except KafkaException as error:
            found = error
        print(f"{found} after {time.monotonic() - began:.2f} s")
        return found != [1000, 0]

    with ThreadPoolExecutor() as threads:
        return any([ask(0), *threads.map(ask, range(4))])


judge(test)
