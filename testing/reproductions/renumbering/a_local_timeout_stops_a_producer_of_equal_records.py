"""With no fault, a record that times out in librdkafka's own queue stops a producer that sends equal records to another topic.

The record is for a topic that has been deleted. No broker refuses it for good, so nothing explains the new epoch.
With `control`, the other records all differ. With `plain`, they have no timestamps of their own.
"""

import sys
import time

from confluent_kafka import KafkaException
from kafka_requests import values_of
from kafka_rig import KafkaCluster
from script import CONTROL, judge

TIMESTAMP = 0 if "plain" in sys.argv[1:] else 1_790_000_000_000


def test():
    kafka = KafkaCluster(regions="east", lanes=3).kafka()
    kafka.create("clicks")
    kafka.create("old")
    producer, errors, sent = kafka.producer(message_timeout_ms=3000), set(), 0

    def note(error, message):
        if error:
            errors.add((message.topic(), error.name()))

    producer.produce("old", "first")
    assert producer.flush(20) == 0
    kafka.delete("old")
    time.sleep(1)
    end = time.monotonic() + 12
    try:
        while time.monotonic() < end:
            try:
                producer.produce("old", "late", partition=0, on_delivery=note)
            except KafkaException:
                pass
            for _ in range(5 if TIMESTAMP else 1000):
                sent += 1
                producer.produce("clicks", str(sent) if CONTROL else "+1", on_delivery=note, timestamp=TIMESTAMP)
            producer.poll(0)
            time.sleep(0.03)
        producer.flush(20)
    except (KafkaException, SystemError) as error:
        print("librdkafka:", error.__cause__ or error)
    stored = len(values_of(kafka, "clicks"))
    print(f"{stored} of {sent} are stored; errors: {errors}")
    assert stored != sent or ("old", "_MSG_TIMED_OUT") in errors
    return stored != sent


judge(test)
