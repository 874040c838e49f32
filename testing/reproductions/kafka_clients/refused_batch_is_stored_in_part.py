"""A batch of over 1 MiB is answered with an error that means "not stored", though part of it is in the log.

A librdkafka producer that never retries sends batches of 7 MB until the disks are full. No record whose delivery
report has a definite error may be in the topic.

The records are random, since the store would compress zeros.
With `default`, they have the default size of 1 MB, and small records. With `control`, they have 0.5 MB.
"""

import collections
import os
import sys

from confluent_kafka import KafkaError
from kafka_requests import Wire
from kafka_rig import KafkaCluster
from script import CONTROL, judge

UNKNOWN = {KafkaError.REQUEST_TIMED_OUT, KafkaError.NOT_ENOUGH_REPLICAS_AFTER_APPEND}


def test():
    cluster = KafkaCluster("--max-bytes", "64MiB", regions="east")
    kafka, failed, number, shown = cluster.kafka(), {}, 0, 0  # noqa: F841
    kafka.create("orders")
    size, count, padding = (1_000_000, 10_000, 78) if "default" in sys.argv else (500_000 if CONTROL else 8_000_000, 7000, 990)
    producer = kafka.producer(enable_idempotence=False, retries=0, linger_ms=1000, batch_size=size, message_max_bytes=size)
    def note(error, message):
        return error and failed.update({message.value()[:10]: error})
    while not failed:
        assert number < 200 * count, "the disks did not fill"
        for number in range(number + 1, number + count + 1):  # noqa: B020
            producer.produce("orders", b"%010d" % number + os.urandom(padding), on_delivery=note)
        assert producer.flush(60) == 0
    wire, stored = Wire(kafka.bootstrap.split(",")[0]), []
    end = wire.offset("orders", 0, -1)[1]
    while len(stored) < end:
        stored += [value[:10] for _, value in wire.fetch("orders", 0, len(stored))[2]]
    refused = {value for value, error in failed.items() if error.code() > 0 and error.code() not in UNKNOWN}
    print(f"{number} sent; errors: {dict(collections.Counter(it.name() for it in failed.values()))}")
    print(f"{len(refused & set(stored))} of the {len(refused)} refused records are in the topic")
    return bool(refused & set(stored))


judge(test)
