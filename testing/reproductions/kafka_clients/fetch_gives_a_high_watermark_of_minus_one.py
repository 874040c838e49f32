"""A fetch that succeeds gives a high watermark of -1 for the partitions whose cursors are still opening.

An aiokafka consumer loads a topic in the usual way: it polls until each partition's position has reached the high
watermark of its last fetch. It must then have every record. There is no fault, but one broker leads more partitions than
the 153 that it can open at once.

With `control`, the topic has one partition. With `apache`, it runs on Apache Kafka.
"""

import asyncio
from collections import Counter

from aiokafka import AIOKafkaConsumer, TopicPartition
from apache_rig import one_region
from script import CONTROL, judge

PARTITIONS, EACH, LOADS = 1 if CONTROL else 400, 20, 20


async def load(bootstrap):
    partitions, count = [TopicPartition("prices", it) for it in range(PARTITIONS)], 0
    async with AIOKafkaConsumer(bootstrap_servers=bootstrap, auto_offset_reset="earliest") as consumer:
        consumer.assign(partitions)
        while True:
            count += sum(map(len, (await consumer.getmany(timeout_ms=100)).values()))
            ends = [consumer.highwater(it) for it in partitions]
            if None not in ends and all([await consumer.position(it) >= end for it, end in zip(partitions, ends, strict=False)]):
                return count, ends


def test():
    kafka = one_region()
    kafka.create("prices", PARTITIONS)
    producer = kafka.producer()
    for number in range(PARTITIONS * EACH):
        producer.produce("prices", str(number), partition=number % PARTITIONS)
    assert producer.flush(120) == 0
    loads = [asyncio.run(load(kafka.bootstrap)) for _ in range(LOADS)]
    short = [it for it in loads if it[0] < PARTITIONS * EACH]
    print(f"{len(short)} of {LOADS} loads ended short of {PARTITIONS * EACH} records. Their counts and high watermarks:", [(count, dict(Counter(ends))) for count, ends in short[:3]])
    return bool(short)


judge(test)
