"""Consumers and admin clients that a test drives step by step, on librdkafka."""

import time
import uuid

from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, KafkaError, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient

from clients import PATIENCE_S


def new_name():
    return f"n{uuid.uuid4().hex[:12]}"


def send(bootstrap, topic, numbers, partitions=1):
    """Sends each number to the partition that is its remainder."""
    producer, errors = Producer({"bootstrap.servers": bootstrap, "enable.idempotence": True}), []
    for number in numbers:
        producer.produce(topic, str(number), partition=number % partitions, on_delivery=lambda it, _: errors.append(it))
    assert producer.flush(PATIENCE_S) == 0 and not any(errors), errors


def ask_coordinator(ask):
    """A coordinator may move at any time, and librdkafka's admin client does not follow it."""
    deadline = time.monotonic() + 5
    while True:
        try:
            return ask().result()
        except KafkaException as error:
            if error.args[0].code() != KafkaError.NOT_COORDINATOR or time.monotonic() > deadline:
                raise
        time.sleep(0.1)


def commit(bootstrap, group, topic, offsets):
    """Commits an offset for each partition, as no member."""
    consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": group})
    consumer.commit(offsets=[TopicPartition(topic, *place) for place in offsets.items()], asynchronous=False)
    consumer.close()


def committed(bootstrap, group, **settings):
    """The group's offset of each partition, by its index."""
    admin = AdminClient({"bootstrap.servers": bootstrap} | settings)
    found = ask_coordinator(lambda: admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions(group)])[group])
    return {it.partition: it.offset for it in found.topic_partitions}


def describe(bootstrap, group):
    admin = AdminClient({"bootstrap.servers": bootstrap})
    return ask_coordinator(lambda: admin.describe_consumer_groups([group])[group])


class Member:
    """It keeps the numbers that it has consumed, and counts its assignments."""

    def __init__(self, bootstrap, topic, group, **settings):
        quick = {"heartbeat.interval.ms": 200, "auto.commit.interval.ms": 200, "auto.offset.reset": "earliest"}
        self.consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": group} | quick | settings)
        self.numbers, self.assignments = [], []
        self.consumer.subscribe([topic], on_assign=lambda _, partitions: self.assignments.append(partitions))

    @property
    def partitions(self):
        return {it.partition for it in self.consumer.assignment()}

    def poll(self):
        for message in self.consumer.consume(1000, 0.05):
            assert not message.error(), message.error()
            self.numbers.append(int(message.value()))

    def close(self):
        self.consumer.close()


def first_error(bootstrap, topic, group):
    """The code of the error that a new member gets before any record."""
    member = Member(bootstrap, topic, group)
    message = member.consumer.poll(PATIENCE_S)
    member.close()
    assert message is not None and message.error(), "it got no error"
    return message.error().code()


def poll_until(is_done, *members):
    deadline = time.monotonic() + PATIENCE_S
    while not is_done():
        assert time.monotonic() < deadline, [(member.partitions, len(member.numbers)) for member in members]
        for member in members:
            member.poll()
        time.sleep(0.05)


def poll_for(seconds, *members):
    end = time.monotonic() + seconds
    poll_until(lambda: time.monotonic() > end, *members)
