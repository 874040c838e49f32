"""Groups of Java and librdkafka, with and without static members, are recorded through faults.

No record may be skipped, or come again after its commit, no partition may have two owners, and no group may stall.
With `GROUP_HISTORY=full`, it has every kind of fault, which takes some minutes.
"""

import itertools
import json
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from confluent_kafka import Consumer, KafkaError, Producer

from clients import JAVA, PATIENCE_S, require
from group_history import Event, broken_promises
from members import describe, new_name, poll_until

REGIONS, TOPICS = ["east", "far"], ["orders", "refunds"]
GROUPS = ["java", "java-static", "librdkafka", "librdkafka-static"]
# Kafka's own defaults would skip the first records of a new partition, and take five minutes to find it.
SETTINGS = {"auto.offset.reset": "earliest", "metadata.max.age.ms": "2000", "allow.auto.create.topics": "false"}
LIBRDKAFKA = {"metadata.max.age.ms": 900_000, "topic.metadata.refresh.interval.ms": 2000, "log_level": 0}
WHILE_DELETED = [KafkaError.UNKNOWN_TOPIC_OR_PART, KafkaError._UNKNOWN_PARTITION, KafkaError._UNKNOWN_TOPIC]


def now_ms():
    return time.time_ns() // 1_000_000


class Trial:
    def __init__(self, cluster):
        self.cluster, self.events, self.acknowledged, self.running = cluster, [], [], []
        self.partitions, self.may_produce, self.is_over = dict.fromkeys(TOPICS, 2), threading.Event(), threading.Event()
        self.producing, self.victims = threading.Lock(), itertools.cycle(GROUPS)
        self.may_produce.set()

    def members(self, client):
        """The settings of two in east and one in far, for each of the client's groups."""
        for group, (number, region) in itertools.product([client, f"{client}-static"], enumerate(["east", *REGIONS])):
            name, bootstrap = f"{group}.{number}", self.cluster.bootstrap(region)
            static = {"group.instance.id": name} if group != client else {}
            yield SETTINGS | static | {"bootstrap.servers": bootstrap, "group.id": group, "client.id": name}

    def consume(self, settings):
        def note(kind, partitions):
            member, good = settings["client.id"], [it for it in partitions if not it.error]
            self.events.extend([Event(kind, member, it.topic, it.partition, it.offset, now_ms()).in_east() for it in good])

        consumer = Consumer(settings | LIBRDKAFKA | {"on_commit": lambda error, some: error or note("committed", some)})
        consumer.subscribe(TOPICS, on_assign=lambda _, partitions: note("assigned", partitions))
        while not self.is_over.is_set():
            ms, it = now_ms(), consumer.poll(0.1)
            if it is not None and it.error():
                assert it.error().code() in WHILE_DELETED, it.error()
            elif it is not None:
                place = it.topic(), it.partition(), it.offset()
                self.events.append(Event("got", settings["client.id"], *place, ms, it.value().decode()).in_east())
        consumer.close()

    def record_java(self, process):
        for line in process.stdout:
            self.events.append(Event(*json.loads(line)).in_east())
        assert process.wait() == 0

    def produce(self):
        numbers, answers = itertools.count(), []
        while self.may_produce.wait() and not self.is_over.is_set():
            with self.producing:
                producer = Producer({"bootstrap.servers": self.cluster.bootstrap(), "enable.idempotence": True} | LIBRDKAFKA)
                while self.may_produce.is_set() and not self.is_over.wait(0.05):
                    for topic, count in self.partitions.items():
                        for partition in range(count):
                            producer.produce(topic, str(next(numbers)), None, partition, lambda *it: answers.append(it))
                    assert producer.flush(PATIENCE_S) == 0 and not any(error for error, _ in answers), answers
                    self.acknowledged += [record.value().decode() for _, record in answers]
                    answers.clear()

    def wait_until(self, is_done):
        poll_until(lambda: any(it.done() and it.result() for it in self.running) or is_done())

    def let_groups_catch_up(self):
        """A group that skips a record, or stalls, fails here."""
        wanted = set(self.acknowledged)
        for group in GROUPS:
            self.wait_until(lambda group=group: wanted <= {it.value for it in list(self.events) if it.group == group})

    def let_records_flow(self):
        count = len(self.acknowledged) + 20
        self.wait_until(lambda: len(self.acknowledged) > count)
        self.let_groups_catch_up()

    @contextmanager
    def drained(self):
        self.may_produce.clear()
        with self.producing:
            self.let_groups_catch_up()
            yield
        self.may_produce.set()

    def let_groups_commit(self):
        """Otherwise a group that moves could find its last commit out of range."""
        events = list(self.events)
        wanted = {(it.group, it.topic, it.partition): it.offset + 1 for it in events if it.kind == "got"}.items()

        def commits():
            return {((it.group, it.topic, it.partition), it.offset) for it in list(self.events) if it.kind == "committed"}

        self.wait_until(lambda: wanted <= commits())

    def harm_a_coordinator(self, fault, cure):
        coordinator = describe(self.cluster.bootstrap(), next(self.victims)).coordinator
        [node] = [name for name, it in self.cluster.brokers().items() if it == f"{coordinator.host}:{coordinator.port}"]
        self.cluster.run("fault", fault, node)
        time.sleep(4)
        self.cluster.run("fault", cure, *[node] * (cure != "heal"))

    def split(self):
        self.cluster.run("fault", "split", *REGIONS)
        time.sleep(6)
        self.cluster.run("fault", "heal")

    def move(self, region):
        with ThreadPoolExecutor(len(GROUPS)) as threads:
            list(threads.map(lambda it: self.cluster.run("group", "move", it, "--kafka", "--region", region), GROUPS))

    def trim(self):
        with self.drained():
            self.let_groups_commit()
            bookmark = self.cluster.folder / new_name()
            self.cluster.read("orders", "--from", "oldest", "--bookmark", bookmark)
            for region in REGIONS:
                self.cluster.run("trim", "--topic", "orders", "--before", bookmark, "--region", region)

    def expire(self):
        with self.drained():
            self.let_groups_commit()
            self.cluster.run("topic", "set-retention", "refunds", "1s")
            for region in REGIONS:
                self.wait_until(lambda it=region: not self.cluster.read("refunds", "--from", "oldest", "--region", it))
            for region in REGIONS:
                self.cluster.run("topic", "set-retention", "refunds", "forever", "--region", region)

    def add_partitions(self):
        with self.drained():
            self.partitions["orders"] *= 2
            self.cluster.run("topic", "resize", "orders", "--shards", self.partitions["orders"])

    def create_again(self):
        with self.drained():
            self.cluster.run("topic", "delete", "refunds", "--yes")
            self.cluster.run("topic", "create", "refunds", "--shards", self.partitions["refunds"])

    def steps(self):
        harm, move = self.harm_a_coordinator, self.move
        yield from [(harm, "kill", "restart"), (self.trim,), (move, "far"), (self.add_partitions,)]
        if os.environ.get("GROUP_HISTORY") == "full":
            yield from [(self.split,), (self.expire,), (move, "east"), (harm, "pause", "resume"), (harm, "isolate", "heal")]
            yield from [(self.create_again,), (harm, "stop", "restart"), (self.split,), (move, "far")]


def test_groups_skip_nothing_keep_their_commits_and_share_no_partition(own_cluster):
    require("java")
    cluster = own_cluster("--regions", ",".join(REGIONS), "--nodes", "3", "--lanes", "4", "--rtt", "20ms")
    trial = Trial(cluster)
    for topic, count in trial.partitions.items():
        cluster.run("topic", "create", topic, "--shards", count)
    cluster.create_settled_topic()
    for group in GROUPS:
        cluster.run("group", "lower-offsets", group, "accept", "--kafka")
    command = [*JAVA, "Members", ",".join(TOPICS), json.dumps(list(trial.members("java")))]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as java, ThreadPoolExecutor(8) as threads:
        try:
            trial.running += [threads.submit(trial.consume, it) for it in trial.members("librdkafka")]
            trial.running += [threads.submit(trial.record_java, java), threads.submit(trial.produce)]
            trial.let_records_flow()
            for step, *arguments in [(trial.move, "east"), *trial.steps()]:
                print(time.strftime("%X"), step.__name__, *arguments)
                step(*arguments)
                cluster.wait_until_healthy()
                trial.let_records_flow()
        finally:
            trial.is_over.set()
            trial.may_produce.set()
            java.stdin.close()
    for client in trial.running:
        client.result()
    assert list(broken_promises(trial.events)) == []


def test_the_checker_finds_two_owners_a_commit_that_went_back_and_a_changed_record():
    def count(*steps):
        events = [Event(kind, f"g.{who}", "t", 0, offset, ms, value) for ms, (kind, who, offset, value) in enumerate(steps)]
        return len(list(broken_promises(events)))

    sound = [("assigned", 1, 0, ""), ("got", 1, 0, "a"), ("committed", 1, 1, ""), ("got", 1, 1, "b"), ("assigned", 2, 0, "")]
    assert [count(*sound, ("got", *it)) for it in [(2, 1, "b"), (1, 2, "c"), (2, 0, "a"), (2, 1, "c")]] == [0, 1, 1, 1]
