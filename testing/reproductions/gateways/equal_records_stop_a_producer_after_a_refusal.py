"""With no fault, a record that one broker refuses stops a librdkafka producer that sends equal records to another.

The producer sends runs of equal records, and sets no timestamps. One record for another topic is refused as too large.
No answer is lost. With `control`, the records all differ.
With `slow`, there is one broker, and a record with its own timestamp is sent again 4 s after the refusal.
"""

import sys
import time

from confluent_kafka import KafkaException
from kafka_requests import values_of
from kafka_rig import KafkaCluster
from script import CONTROL, judge

IS_SLOW = "slow" in sys.argv[1:]


def test():
    kafka = KafkaCluster(regions="east", nodes=1 if IS_SLOW else 3, lanes=3).kafka()
    kafka.create("clicks")
    kafka.create("other", 12)
    producer, errors, sent = kafka.producer(message_max_bytes=4 << 20), set(), 0
    topics = producer.list_topics(timeout=20).topics
    leader = topics["clicks"].partitions[0].leader
    elsewhere = [it.id for it in topics["other"].partitions.values() if IS_SLOW or it.leader != leader]

    def note(error, message):
        if error:
            errors.add((message.topic(), error.name()))

    def click(count, **more):
        nonlocal sent
        for _ in range(count):
            sent += 1
            producer.produce("clicks", str(sent) if CONTROL else "+1", "page", on_delivery=note, **more)

    def send_large():
        producer.produce("other", bytes(2 << 20), partition=elsewhere[0], on_delivery=note)

    try:
        producer.produce("other", "first", partition=elsewhere[0])
        click(1, timestamp=1_790_000_000_000)
        producer.flush(20)
        if IS_SLOW:
            send_large()
            producer.flush(20)
            time.sleep(4)
            click(1, timestamp=1_790_000_000_000)
        else:
            for _ in range(3):
                click(1000)
                send_large()
                click(40_000)
                producer.flush(30)
        producer.flush(20)
    except (KafkaException, SystemError) as error:
        print("librdkafka:", error.__cause__ or error)
    stored = len(values_of(kafka, "clicks"))
    print(f"{stored} of {sent} are stored; errors: {errors}")
    assert stored != sent or ("other", "MSG_SIZE_TOO_LARGE") in errors
    return stored != sent


judge(test)
