"""Producers that never retry, and see no error, have their acknowledged records stored out of order when a lane's head moves.

They have no idempotence, `retries=0`, and ask for metadata twice a second. There is no fault: nodes are added, and take lanes.
With `one`, they also have `max.in.flight=1`. With `--control`, no node is added.
"""

import sys
import threading
import time

from kafka_requests import values_of
from kafka_rig import KafkaCluster
from script import judge

CONTROL = bool({"control", "--control"} & set(sys.argv))
PARTITIONS, PRODUCERS = 16, 4


def test():
    cluster = KafkaCluster(regions="east", nodes=3, lanes=16)
    kafka = cluster.kafka()
    kafka.create("prices", PARTITIONS)
    cluster.must("status", "--wait", 60)
    settings = {"enable_idempotence": False, "retries": 0, "topic_metadata_refresh_interval_ms": 500, "metadata_max_age_ms": 900_000}
    producers = [kafka.producer(**settings, **({"max_in_flight": 1} if "one" in sys.argv else {})) for _ in range(PRODUCERS)]
    failed, stops = set(), threading.Event()

    def note(error, message):
        if error:
            failed.add(message.value().decode())

    def produce():
        number = 0
        while not stops.wait(0.002):
            for name, producer in enumerate(producers):
                for partition in range(number % 4, PARTITIONS, 4):
                    producer.produce("prices", f"{name} {number} {partition}", partition=partition, on_delivery=note)
                producer.poll(0)
            number += 1

    thread = threading.Thread(target=produce, daemon=True)
    thread.start()
    for _ in range(3):
        time.sleep(3)
        if not CONTROL:
            cluster.fault("add-node", "east")
        time.sleep(12)
    stops.set()
    thread.join()
    assert not any(producer.flush(60) for producer in producers)
    late, count = [], 0
    for partition in range(PARTITIONS):
        last = {}
        for offset, value in enumerate(values_of(kafka, "prices", partition)):
            name, number, _ = map(int, value.split())
            if value not in failed:
                count += 1
                if number < last.get(name, -1):
                    late.append(f"{partition}/{offset}: producer {name}'s record {number} follows its {last[name]}")
                last[name] = max(number, last.get(name, -1))
    print(count, "acknowledged,", len(failed), "failed,", len(late), "out of order:", late[:3])
    return bool(late)


judge(test)
