"""When a broker is cut off from the other nodes, librdkafka's acknowledged records are reordered or doubled, with no error.

The producers have no idempotence and `retries=0`, ask for metadata twice a second, and reach every node of five throughout.
With `pause`, the broker is paused instead. With `short`, each fault lasts under 4 s, so no leader may change. The control has none.

Promise: BUG-3902, and docs/KAFKA.md, "Leaders".
Cause: `Brokers::listed` (crates/kafka/src/metadata.rs) leaves out a broker that may still have requests. librdkafka then destroys
its connection, and sends those again with no count of retries, behind what it has sent to the new leader.
"""

import sys
import threading
import time
from collections import Counter
from itertools import pairwise

from cut_rig import CutCluster
from kafka_requests import values_of
from kafka_rig import Kafka
from script import CONTROL, background, judge, say

PARTITIONS, PRODUCERS, CUTS = 8, 3, [2, 2.5, 3, 3.5, 2.5, 3] if "short" in sys.argv else [5, 5.5, 6, 6.5, 7, 7.5]
PAUSES = "pause" in sys.argv


def test():
    cluster = CutCluster({"east": 5}, lanes=8, relayed=lambda a, b: True)
    kafka = Kafka(",".join(f"127.0.0.1:{port + 150}" for port in cluster.ports.values()))
    kafka.create("prices", PARTITIONS)
    settings = {"enable_idempotence": False, "retries": 0, "topic_metadata_refresh_interval_ms": 500, "metadata_max_age_ms": 900_000}
    producers = [kafka.producer(**settings) for _ in range(PRODUCERS)]
    acknowledged, errors, stops = set(), [], threading.Event()

    def note(error, message):
        errors.append((message.value().decode(), error.name())) if error else acknowledged.add(message.value().decode())

    def produce():
        number = 0
        while not stops.wait(0.1):
            for name, producer in enumerate(producers):
                for partition in range(PARTITIONS):
                    producer.produce("prices", f"{name} {number} {partition}", partition=partition, on_delivery=note)
                producer.poll(0)
            number += 1

    thread = background(produce)
    for seconds in [] if CONTROL else CUTS:
        time.sleep(4)
        leader = cluster.names[kafka.admin.list_topics("prices", 10).topics["prices"].partitions[0].leader - 1]
        say(leader, "is away for", seconds, "s")
        cluster.pause(leader) if PAUSES else cluster.cut([leader], [it for it in cluster.names if it != leader])
        time.sleep(seconds)
        cluster.resume(leader) if PAUSES else cluster.heal()
    time.sleep(30 if CONTROL else 3)
    stops.set()
    thread.join()
    assert not any(producer.flush(60) for producer in producers)
    is_wrong = False
    for partition in range(PARTITIONS):
        stored = [it.split() for it in values_of(kafka, "prices", partition) if it in acknowledged]
        for name in map(str, range(PRODUCERS)):
            runs = []
            for number in (int(number) for who, number, _ in stored if who == name):
                if runs and runs[-1][1] == number - 1:
                    runs[-1][1] = number
                else:
                    runs.append([number, number])
            if any(after[0] <= before[1] for before, after in pairwise(runs)):
                say(f"partition {partition} has producer {name}'s acknowledged records as", *(f"{a}-{b}" for a, b in runs))
                is_wrong = True
    say(len(acknowledged), "acknowledged; errors:", dict(Counter((value[0], why) for value, why in errors)))
    return is_wrong


judge(test)
