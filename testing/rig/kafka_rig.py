"""A `sennit dev` cluster with a few calls of librdkafka's clients. It needs confluent-kafka."""

import threading
import time
from collections.abc import Callable, Iterable, Mapping
from typing import Any, TypeVar

from cluster_rig import region_of
from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic  # type: ignore[attr-defined]
from dev_rig import DevCluster

T = TypeVar("T")

QUIET: dict[str, Any] = {"log_level": 0, "error_cb": lambda error: None}


def eventually(condition: Callable[[], T], seconds: float = 40) -> T:
    deadline = time.monotonic() + seconds
    while True:
        try:
            if found := condition():
                return found
        except KafkaException:
            pass
        assert time.monotonic() < deadline, "the set-up timed out"
        time.sleep(0.2)


def dotted(settings: Mapping[str, Any]) -> dict[str, Any]:
    return {name.replace("_", "."): value for name, value in settings.items()}


class Kafka:
    """Its commits, ranges and trims count from the region's first offset."""

    def __init__(self, bootstrap: str, first_offset: int = 0) -> None:
        self.bootstrap, self.first_offset = bootstrap, first_offset
        self.config = {"bootstrap.servers": bootstrap, **QUIET}
        self.admin = AdminClient({**self.config, "allow.auto.create.topics": False})

    def create(self, topic: str, partitions: int = 1, **configs: Any) -> None:
        configs = {name.replace("_", "."): str(value) for name, value in configs.items()}
        self.admin.create_topics([NewTopic(topic, partitions, config=configs)])[topic].result()

    def delete(self, topic: str) -> None:
        self.admin.delete_topics([topic])[topic].result()

    def has(self, topic: str) -> bool:
        return topic in self.admin.list_topics(timeout=10).topics

    def producer(self, **more: Any) -> Producer:
        return Producer({**self.config, "enable.idempotence": True, "linger.ms": 1, "allow.auto.create.topics": False, **dotted(more)})

    def send(self, topic: str, values: Iterable[object], partition: int = 0) -> list[int]:
        """Returns the offsets that were acknowledged."""
        if not hasattr(self, "sender"):
            self.sender = self.producer()
        acks: list[Any] = []
        for value in values:
            self.sender.produce(topic, str(value), partition=partition, on_delivery=lambda *ack: acks.append(ack))
        assert self.sender.flush(60) == 0 and not any(error for error, _ in acks), acks[:3]
        return [message.offset() for _, message in acks]

    def consumer(self, group: str, **more: Any) -> Any:
        return Consumer({**self.config, "group.id": group, "enable.auto.commit": False, **dotted(more)})

    def committed(self, group: str) -> dict[tuple[str, int], int]:
        found = self.admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions(group)])[group].result()
        return {(it.topic, it.partition): it.offset - self.first_offset for it in found.topic_partitions}

    def describe(self, group: str) -> Any:
        return self.admin.describe_consumer_groups([group], request_timeout=10)[group].result()

    def range(self, topic: str, partition: int = 0) -> tuple[int, ...]:
        consumer = self.consumer("unused")
        try:
            return tuple(it - self.first_offset for it in consumer.get_watermark_offsets(TopicPartition(topic, partition), timeout=20))
        finally:
            consumer.close()

    def delete_records(self, topic: str, before: int, partition: int = 0) -> Any:
        (done,) = self.admin.delete_records([TopicPartition(topic, partition, before + self.first_offset * (before >= 0))]).values()
        return done.result().low_watermark - self.first_offset

    def work(self, group: str, topic: str, count: int, seconds: float = 20, **more: Any) -> list[str]:
        """Joins, takes up to `count` records in so long after its assignment, commits them, and leaves."""
        consumer, deadline = self.consumer(group, **more), [time.monotonic() + 90]
        values: list[str] = []
        consumer.subscribe([topic], on_assign=lambda *_: deadline.append(time.monotonic() + seconds))
        while len(values) < count and time.monotonic() < deadline[-1]:
            if (message := consumer.poll(0.2)) is None:
                continue
            if message.error():
                print("  the consumer was told:", message.error())
            else:
                values.append(message.value().decode())
        assert len(deadline) > 1, "the member got no partition"
        if values:
            consumer.commit(asynchronous=False)
        consumer.close()
        return values


class Member(threading.Thread):
    """A consumer that runs until it is stopped. `got` has the time, partition, offset and value of each record."""

    def __init__(self, kafka: Kafka, group: str, topic: str, **more: Any) -> None:
        super().__init__(daemon=True)
        self.consumer = kafka.consumer(group, **{"enable_auto_commit": True, **more})
        self.got: list[tuple[float, int, int, str]] = []
        self.events: list[tuple[float, str, object]] = []
        self.stops = False

        def note(kind: str) -> Callable[[object, list[TopicPartition]], None]:
            return lambda _, partitions: self.events.append((time.time(), kind, len(partitions)))

        self.consumer.subscribe([topic], on_assign=note("assign"), on_revoke=note("revoke"), on_lost=note("lost"))
        self.start()

    def run(self) -> None:
        while not self.stops:
            if (message := self.consumer.poll(0.1)) is None:
                continue
            if message.error():
                self.events.append((time.time(), "error", message.error().str()))
            else:
                self.got.append((time.time(), message.partition(), message.offset(), message.value().decode()))
        self.consumer.close()

    def values(self) -> list[str]:
        return [it[3] for it in self.got]

    def stop(self) -> None:
        self.stops = True
        self.join(60)


class KafkaCluster(DevCluster):
    def __init__(self, *flags: object, regions: str = "east,far", nodes: int = 3, lanes: int = 4, program: str | None = None) -> None:
        super().__init__(*flags, regions=regions, nodes=nodes, lanes=lanes, program=program)

    def kafka(self, region: str = "east") -> Kafka:
        origin = list(dict.fromkeys(map(region_of, self.nodes))).index(region)
        return Kafka(self.bootstrap(region), origin << 39)
