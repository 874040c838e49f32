"""The checker passes what Kafka's clients send and get while nodes die, regions split and partitions are trimmed."""

import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient

from clients import FRANZ, JAVA_CLIENT, PATIENCE_S, SARAMA, Record
from history import History, Reader
from wire import FAR

REGIONS = ["east", "far"]
PARTITIONS = list(range(6))


class Trial:
    """Clients that work in threads, until they are told to stop."""

    def __init__(self, cluster, threads):
        self.cluster, self.threads, self.history = cluster, threads, History(REGIONS)
        self.topic = cluster.create_settled_topic(len(PARTITIONS))
        self.merged = f"_merged.{self.topic}"
        self.stop_producers, self.stop_consumers = threading.Event(), threading.Event()
        self.running, self.readers = [], {}

    def start(self, work, *arguments):
        self.running.append(self.threads.submit(work, *arguments))
        return self.running[-1]

    def wait_until(self, is_done):
        deadline = time.monotonic() + PATIENCE_S
        while not is_done():
            for client in self.running:
                if client.done():
                    client.result()
            assert time.monotonic() < deadline
            time.sleep(0.05)

    def let_records_flow(self):
        targets = [count + 300 for count in self.history.acknowledged]
        self.wait_until(lambda: all(map(int.__ge__, self.history.acknowledged, targets)))

    def settings(self, region):
        return {"bootstrap.servers": self.cluster.bootstrap(REGIONS[region]), "reconnect.backoff.max.ms": 500}

    def produce(self, region, at_once):
        """Sends so many records, and waits for them. So those of each round are the effects of the last's."""
        idempotent = {"enable.idempotence": True, "linger.ms": 0, "batch.num.messages": 2, "log_level": 0}
        producer, choices = Producer(self.settings(region) | idempotent), random.Random(at_once)
        sessions = [self.history.new_number() for _ in PARTITIONS]

        def note(error, it):
            assert not error, error
            self.history.acknowledge(sessions[it.partition()], it.value(), (it.topic(), it.partition(), it.offset()))

        while not self.stop_producers.is_set():
            for partition in choices.choices(PARTITIONS, k=at_once):
                value = self.history.begin_append(region, sessions[partition], partition)
                producer.produce(self.topic, value, partition=partition, on_delivery=note)
            assert producer.flush(PATIENCE_S) == 0

    def produce_in_java(self, region):
        while not self.stop_producers.wait(2):
            sessions = [self.history.new_number() for _ in PARTITIONS]
            sent = [Record(self.history.begin_append(region, sessions[it], it), partition=it) for it in PARTITIONS * 20]
            places = JAVA_CLIENT.produce(self.cluster.bootstrap(REGIONS[region]), self.topic, sent, "lz4")
            for record, place in zip(sent, places, strict=True):
                self.history.acknowledge(sessions[record.partition], record.value, (self.topic, *place))

    def skew_clocks(self):
        """A lane's clock follows the time since it heard of the epoch, and that would hide a missing barrier.

        So far has long epochs, and its nodes often hear of one late. The pauses are too short for a failover.
        """
        for node in itertools.cycle(["far-1", "far-3"]):
            self.cluster.run("fault", "pause", node)
            time.sleep(0.08)
            self.cluster.run("fault", "resume", node)
            if self.stop_producers.wait(0.15):
                return

    def follow(self, region, topic):
        """Every few seconds, a new consumer goes on from the last one's offsets."""
        sources = [PARTITIONS] if topic == self.merged else [[it] for it in PARTITIONS]
        readers = self.readers[region, topic] = [Reader(self.history, region, shards, region * FAR) for shards in sources]
        manual = {"group.id": "unused", "enable.auto.commit": False, "auto.offset.reset": "error", "log_level": 0}
        while not self.stop_consumers.is_set():
            consumer, deadline = Consumer(self.settings(region) | manual), time.monotonic() + 5
            consumer.assign([TopicPartition(topic, index, reader.offset) for index, reader in enumerate(readers)])
            while time.monotonic() < deadline and not self.stop_consumers.is_set():
                if (it := consumer.poll(0.1)) is not None:
                    assert not it.error(), it.error()
                    readers[it.partition()].deliver(it.value(), (topic, it.partition(), it.offset()))
            consumer.close()
            readers[:] = [reader.successor() for reader in readers]

    def wait_for_consumers(self, count):
        self.wait_until(lambda: all(sum(it.offset - it.region * FAR for it in readers) >= count for readers in self.readers.values()))

    def trim(self, region):
        """Drops what the region's consumers have had, and returns each partition's new first offset."""
        offsets = [reader.offset for reader in self.readers[region, self.topic]]
        admin = AdminClient(self.settings(region))
        end = self.watermarks(region, self.merged)[1]
        self.wait_until(lambda: self.readers[region, self.merged][0].offset >= end)
        trims = admin.delete_records([TopicPartition(self.topic, *place) for place in enumerate(offsets)])
        assert {it.partition: trim.result().low_watermark for it, trim in trims.items()} == dict(enumerate(offsets))
        return offsets

    def watermarks(self, region, topic):
        consumer = Consumer(self.settings(region) | {"group.id": "unused"})
        return consumer.get_watermark_offsets(TopicPartition(topic, 0), PATIENCE_S)

    def read_to_the_end(self, client, region, topic, offsets):
        sources = [PARTITIONS] if topic == self.merged else [[it] for it in PARTITIONS]
        readers = [Reader(self.history, region, *it, "oldest", "end") for it in zip(sources, offsets, strict=True)]
        count = self.history.begun - sum(offset - region * FAR for offset in offsets)
        for it in client.consume(self.cluster.bootstrap(REGIONS[region]), topic, count):
            readers[it.partition].deliver(it.value, (topic, *it.place))
        for reader in readers:
            reader.end("reached_end")


def inject_faults(trial):
    """Returns east's first offsets, and how many records had been sent when it was trimmed."""

    def fault(*words):
        trial.cluster.run("fault", *words)
        trial.let_records_flow()

    trial.let_records_flow()
    for node in ["east-1", "far-2", "east-2"]:
        fault("kill", node)
        fault("restart", node)
        trial.cluster.wait_until_healthy()
    fault("split", "east", "far")
    fault("kill", "east-3")
    fault("heal")
    fault("restart", "east-3", "--wipe")
    trial.cluster.wait_until_healthy()
    first_offsets, expired = trial.trim(0), trial.history.begun
    for words in itertools.product(["kill", "restart"], trial.cluster.brokers()):
        trial.cluster.run("fault", *words)
    trial.cluster.wait_until_healthy()
    trial.let_records_flow()
    return first_offsets, expired


def test_the_checker_passes_a_history_of_kills_a_split_a_wiped_disk_a_trim_and_a_restart(own_cluster, tmp_path):
    cluster = own_cluster("--regions", ",".join(REGIONS), "--nodes", "3", "--lanes", "4", "--rtt", "20ms")
    cluster.tune("far", 'epoch = "500ms"')
    with ThreadPoolExecutor(16) as threads:
        trial = Trial(cluster, threads)
        try:
            for region, topic in itertools.product([0, 1], [trial.topic, trial.merged]):
                trial.start(trial.follow, region, topic)
            producers = [trial.start(trial.produce, *it) for it in itertools.product([0, 1], [1, 2, 20])]
            producers += [trial.start(trial.produce_in_java, 0), trial.start(trial.skew_clocks)]
            first_offsets, expired = inject_faults(trial)
            trial.stop_producers.set()
            for producer in producers:
                producer.result()
            trial.wait_for_consumers(trial.history.begun)
        finally:
            trial.stop_producers.set()
            trial.stop_consumers.set()
    for client in trial.running:
        client.result()

    trial.history.note("settled")
    trial.read_to_the_end(JAVA_CLIENT, 0, trial.topic, first_offsets)
    trial.read_to_the_end(SARAMA, 1, trial.topic, [FAR] * len(PARTITIONS))
    for region in [0, 1]:
        trial.read_to_the_end(FRANZ, region, trial.merged, trial.watermarks(region, trial.merged)[:1])
    trial.history.write(tmp_path / "history", may_trim=True, retention={"appends": trial.history.begun - expired})
    print(cluster.run("check", tmp_path / "history"))
