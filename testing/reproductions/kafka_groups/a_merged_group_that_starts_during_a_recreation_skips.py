"""A kafka-python consumer of a merged topic skips the other topic's records, if it starts while one topic is being recreated.

A group has had 3 of 6 orders in `_merged.orders__notes`. `notes` is deleted, the consumer starts and assigns itself the partition,
and `notes` is created again. The consumer goes to the end with no exception, and its next commit covers the three orders.

The promise, in docs/KAFKA_GROUPS.md: such a group "keeps its place in those, and goes on from there once it is restarted".

The cause: while `notes` is missing the commit lives, but `Source::look_up` fails (crates/kafka/src/group/resumption.rs:101), and
group/offsets.rs:281 answers UNKNOWN_TOPIC_OR_PARTITION with no offset. kafka-python takes that for "no commit", and resets once
the topic is back. The error must be one on which no client resets. Release 0.7.0 skips too, since it drops the commit (BUG-5304).

With `control`, the consumer starts once `notes` is back. An exception passes too.
"""

import time

from confluent_kafka import TopicPartition
from kafka import KafkaConsumer
from kafka import TopicPartition as Partition
from kafka_rig import KafkaCluster, eventually
from script import CONTROL, background, judge, say, wait_until

MERGED = "_merged.orders__notes"


def shows_bug() -> bool:
    east = KafkaCluster(regions="east", nodes=1, lanes=2).healthy().kafka()
    east.create("orders")
    east.create("notes")
    east.send("orders", range(6))
    east.consumer("billing").commit(offsets=[TopicPartition(MERGED, 0, 3)], asynchronous=False)
    got: list[int] = []
    errors: list[Exception] = []

    def consume() -> None:
        consumer = KafkaConsumer(bootstrap_servers=east.bootstrap, group_id="billing")
        consumer.assign([Partition(MERGED, 0)])
        try:
            for record in consumer:
                got.append(int(record.value))
        except Exception as error:
            errors.append(error)

    east.delete("notes")
    if not CONTROL:
        background(consume)
    time.sleep(3)
    eventually(lambda: east.create("notes") or True)
    if CONTROL:
        background(consume)
    wait_until(lambda: got or errors, 8)
    east.send("orders", [6])
    assert wait_until(lambda: 6 in got or errors, 20)
    say("it got", got, "and the errors", errors)
    return got != [3, 4, 5, 6] and not errors


judge(shows_bug, 120)
