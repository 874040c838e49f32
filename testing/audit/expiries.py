"""Readers that lag while their topics expire, or are trimmed, raised or deleted. Each gets every entry, or is told that it cannot.

The native readers share one client, and so its subscriptions. Usage: SENNIT_BINARY=... python expiries.py [SEED] [--outages]
"""

import logging
import re
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count, pairwise
from random import Random

import sennit
from cluster import Cluster, Unhealthy
from confluent_kafka import OFFSET_BEGINNING, KafkaError, TopicPartition
from crowd import HOME, OTHER, main, passing_trouble, suffer
from kafka_clients import new_consumer
from raises import difference

# Each entry of these is in the topic "kept" too, whose replay is thus the truth about all of them.
TOPICS = ["aged", "trimmed", "deleted"]
KEYS, MAX_SHARDS = [f"key-{number}" for number in range(16)], 16


@dataclass
class Reading:
    """One reader, from its start to its first error. `topic` is the id of the topic's first shard."""

    name: str
    topic: int
    start: str
    began: str
    got: list[sennit.Stamp] = field(default_factory=list, repr=False)


class Beginnings(logging.Logger):
    """The answers that librdkafka took for the beginning, from its debug log.

    After an outdated answer it can ask twice, and then it seeks to the second answer too, whatever it has delivered.
    """

    def __init__(self) -> None:
        super().__init__("librdkafka")
        self.offsets: list[int] = []

    def handle(self, record: logging.LogRecord) -> None:
        self.offsets += map(int, re.findall(r"Offset BEGINNING request for .* returned offset (\d+)", record.getMessage()))


class Expiries:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.random, self.stop = cluster, Random(seed), threading.Event()
        self.clients = {region: sennit.connect(cluster.file, region=region, timeout=4) for region in (HOME, OTHER)}
        self.readings: list[Reading] = []
        self.offsets: set[tuple[str, int, bytes]] = set()
        self.acknowledged: set[bytes] = set()
        self.refused: set[bytes] = set()
        self.events: Counter[str] = Counter()

    def write(self, random: Random, region: str) -> None:
        client, numbers = self.clients[region], count()
        while not self.stop.wait(0.03):
            pending, session = {}, client.session()
            for name in random.choices(TOPICS, k=20):
                key, label = random.choice(KEYS), f"{region}-{next(numbers)}".encode()
                data = label + b" " + random.randbytes(random.choices([100, 20_000], [30, 1])[0])
                with passing_trouble(), suppress(sennit.UnknownTopic, sennit.Refused):
                    pending[label] = session.submit([client.topic(each).key(key) for each in (name, "kept")], data, key=key)
            for label, outcome in pending.items():
                try:
                    outcome.result()
                    self.acknowledged.add(label)
                except sennit.Refused:
                    self.refused.add(label)
                except sennit.OutcomeUnknown:
                    self.events["unknown appends"] += 1

    def follow(self, random: Random, name: str, longest_nap_s: float) -> None:
        client = self.clients[HOME]
        while not self.stop.wait(0.3):
            start = random.choice(["beginning", "oldest", "end"])
            try:
                with passing_trouble(), client.session().read(topic := client.topic(name), start=start, follow=True) as reader:
                    self.readings.append(reading := Reading(name, topic.shard(0), start, time.strftime("%T")))
                    while not self.stop.wait(random.uniform(0, longest_nap_s) if random.random() < 0.02 else 0.02):
                        with suppress(TimeoutError):
                            reading.got += [entry.stamp for entry in reader.batch(1)]
            except sennit.SennitError as error:
                is_gone = name == "deleted" and (isinstance(error, sennit.UnknownTopic) or "has been deleted" in str(error))
                assert is_gone or name != "kept" and isinstance(error, sennit.Trimmed), error
                self.events[f"{name}: {type(error).__name__}"] += 1

    def consume(self, random: Random, name: str) -> None:
        beginnings = Beginnings()
        with new_consumer(self.cluster, HOME, debug="topic", logger=beginnings) as consumer:
            while not self.stop.is_set():
                beginnings.offsets.clear()
                consumer.assign([TopicPartition(f"_merged.{name}", 0, OFFSET_BEGINNING)])
                offsets, is_told = list[int](), False
                while not is_told and not self.stop.is_set() and random.random() > 0.02:
                    for record in consumer.consume(500, 0.1):
                        if record.error():
                            is_told |= record.error().code() == KafkaError._AUTO_OFFSET_RESET
                        else:
                            offsets.append(record.offset())
                            self.offsets.add((name, record.offset(), record.value().partition(b" ")[0]))
                holes = [(a, b) for a, b in pairwise(offsets) if b != a + 1]
                seeks = Counter(beginnings.offsets[1:])
                assert Counter(b for _, b in holes) <= seeks, f"from {offsets[0]}, offsets skip: {holes[:3]}; began at {beginnings.offsets}"
                self.events.update({"beginnings": len(beginnings.offsets), "second beginnings that showed": len(holes)})

    def trim(self, random: Random) -> None:
        client = self.clients[HOME]
        while not self.stop.wait(random.uniform(0, 4)):
            with passing_trouble(), client.session().read(topic := client.topic("trimmed"), start="end") as reader:
                self.stop.wait(random.choice([0, 3]))
                client.session().trim(topic, reader.bookmark)
                self.events["trims"] += 1

    def change_topics(self, random: Random, region: str) -> None:
        client = self.clients[region]
        while not self.stop.wait(random.uniform(2, 8)):
            # The other region may have raised or deleted it first.
            with passing_trouble(), suppress(sennit.TopicError):
                if random.random() < 0.3:
                    client.delete_topic("deleted", force=True)
                    self.events["deletions"] += 1
                elif region == HOME and (topic := client.describe_topic(random.choice([*TOPICS, "kept"]))).shard_count < MAX_SHARDS:
                    client.resize_topic(topic.name, 2 * topic.shard_count)
                    self.events["raises"] += 1
            with passing_trouble(), suppress(sennit.TopicError):
                client.create_topic("deleted", 2)

    def run(self) -> list[str]:
        def start(work: Callable[..., None], *arguments: object) -> tuple[str, Future[None]]:
            return f"{work.__name__}{arguments}", pool.submit(work, Random(self.random.random()), *arguments)

        problems = []
        for client in self.clients.values():
            for name in (*TOPICS, "kept"):
                client.create_topic(name, 2, "5s" if name == "aged" else None)
        time.sleep(2)
        with ThreadPoolExecutor(60) as pool:
            try:
                tasks = [start(work, region) for work in (self.write, self.change_topics) for region in self.clients]
                tasks += [start(self.follow, name, nap) for name in (*TOPICS, "kept") for nap in (0, 0, 2, 8, 15)]
                tasks += [start(self.trim), *(start(self.consume, name) for name in TOPICS * 2)]
                suffer(self.cluster, [node["name"] for node in self.cluster.status()["nodes"] if node["region"] == HOME], self.random)
            except Unhealthy as unhealthy:
                problems.append(str(unhealthy))
            finally:
                self.stop.set()
        return [*problems, *(f"{name} failed: {error!r}" for name, task in tasks if (error := task.exception())), *self.judge()]

    def judge(self) -> list[str]:
        client, remote = (sennit.connect(self.cluster.file, region=region) for region in (HOME, OTHER))
        session, other, problems = client.session(), remote.session(), []
        list(other.read(remote.topic("kept")))
        session.follow(other.context)
        log = list(session.read(client.topic("kept")))
        labels = Counter(entry.data.partition(b" ")[0] for entry in log)
        problems += [f"{label!r} is stored {labels[label]} times" for label in self.acknowledged if labels[label] != 1]
        problems += [f"{label!r} was refused, and is stored" for label in self.refused & labels.keys()]
        # A topic's shards have consecutive ids.
        logs = {topic: [entry for entry in log if any(0 <= shard - topic < MAX_SHARDS for shard in entry.shards)]
                for topic in {reading.topic for reading in self.readings}}
        for reading in (reading for reading in self.readings if reading.got):
            problems += difference(str(reading), reading.got, self.due(reading, logs[reading.topic]))
        for name in TOPICS[:2]:
            truth = {(name, offset, entry.data.partition(b" ")[0]) for offset, entry in enumerate(logs[client.topic(name).shard(0)])}
            problems += [f"Kafka's consumers got the wrong record: {each}" for each in self.offsets - truth if each[0] == name]
        print(f"  {len(log)} entries, {len(self.refused)} refused, {sum(len(each.got) for each in self.readings)} deliveries to "
              f"{len(self.readings)} readers, {len(self.offsets)} offsets; {dict(self.events)}")
        return problems

    @staticmethod
    def due(reading: Reading, log: list[sennit.Entry]) -> list[sennit.Stamp]:
        """The log up to the reader's last entry. It begins with the first that the reader got, unless that asked for all."""
        due = list[sennit.Stamp]()
        for entry in log:
            if reading.start == "beginning" or due or entry.stamp == reading.got[0]:
                due.append(entry.stamp)
            if entry.stamp == reading.got[-1]:
                break
        return due


if __name__ == "__main__":
    sys.exit(main(__doc__, lambda cluster, seed: Expiries(cluster, seed).run(), "--lanes", "3"))
