"""An idempotent librdkafka producer's acknowledged records are stored twice, once the first record of their batch times out.

A proxy loses the answers to a stored batch until its oldest record reaches `message.timeout.ms`. librdkafka then takes a
new epoch, and sends the rest of the batch under new numbers.

With `control`, answers come again before any record times out.
"""

import collections
import threading
import time

from confluent_kafka import KafkaException
from kafka_proxy import proxied
from kafka_requests import values_of
from kafka_rig import KafkaCluster
from script import CONTROL, judge


def test():
    kafka, outcomes, is_losing = KafkaCluster(regions="east", nodes=1, lanes=2).kafka(), {}, threading.Event()
    kafka.create("orders")
    with proxied([kafka.bootstrap], edit_answer=lambda answer: None if is_losing.is_set() else answer) as bootstrap:
        producer = kafka.producer(bootstrap_servers=bootstrap, linger_ms=5000, message_timeout_ms=8000, reconnect_backoff_max_ms=200)

        def produce(value):
            producer.produce("orders", value, on_delivery=lambda error, _: outcomes.update({value: error}))

        produce("first")
        assert producer.flush(20) == 0
        is_losing.set()
        produce("oldest")
        time.sleep(4.5)
        for n in range(20):
            produce(f"order {n}")
        deadline = time.monotonic() + (1.5 if CONTROL else 9)
        while "oldest" not in outcomes and time.monotonic() < deadline:
            producer.poll(0.05)
        is_losing.clear()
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
