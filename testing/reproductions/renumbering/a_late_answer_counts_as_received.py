"""With `socket.max.fails` other than 1, librdkafka keeps its connection after a request times out. The broker then takes its late
answer as received, and stores the renumbered batch again. A proxy only delays the answers.

With `control`, that setting has its default, and the producer is stopped.
"""

import collections
import threading
import time

from confluent_kafka import KafkaException
from kafka_proxy import proxied
from kafka_requests import values_of
from kafka_rig import KafkaCluster
from script import CONTROL, judge, within


def test():
    kafka, outcomes, is_late = KafkaCluster(regions="east", nodes=1, lanes=2).kafka(), {}, threading.Event()
    kafka.create("orders")
    with proxied([kafka.bootstrap], edit_answer=lambda answer: within(60, lambda: not is_late.is_set()) and answer) as bootstrap:
        producer = kafka.producer(bootstrap_servers=bootstrap, linger_ms=5000, message_timeout_ms=8000, socket_max_fails=1 if CONTROL else 3)

        def produce(value):
            producer.produce("orders", value, on_delivery=lambda error, _: outcomes.update({value: error}))

        produce("first")
        assert producer.flush(20) == 0
        is_late.set()
        produce("oldest")
        time.sleep(4.5)
        for n in range(20):
            produce(f"order {n}")
        deadline = time.monotonic() + 9
        while "oldest" not in outcomes and time.monotonic() < deadline:
            producer.poll(0.05)
        is_late.clear()
        try:
            producer.flush(30)
        except (KafkaException, SystemError) as error:
            print("the producer was stopped:", error)
    copies = collections.Counter(values_of(kafka, "orders"))
    acknowledged = [value for value, error in outcomes.items() if not error]
    twice = [value for value in acknowledged if copies[value] > 1]
    print("failed:", {value: error.name() for value, error in outcomes.items() if error})
    print(f"{len(twice)} of {len(acknowledged)} acknowledged records are stored twice; the log has {copies.total()}")
    return bool(twice)


judge(test)
