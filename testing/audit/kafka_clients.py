"""Kafka's clients in two regions among faults, while topics are raised, trimmed and deleted, and groups of both kinds are moved by force.

Usage: SENNIT_BINARY=... python kafka_clients.py [SEED] [--outages]
"""

import json
import sys
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, contextmanager
from itertools import count
from random import Random
from typing import Any, NamedTuple

import confluent_kafka as kafka
import sennit
from cluster import REGIONS, Cluster, Unhealthy
from confluent_kafka import KafkaError, TopicPartition
from confluent_kafka.admin import AdminClient
from confluent_kafka.cimpl import NewPartitions, NewTopic
from crowd import HOME, OTHER, main, passing_trouble, suffer
from deployment import Deployment
from outages import Outages
from raises import KEYS, Post, difference, parse

# The first two are created natively. A payment is caused by the order with the same key, author and number.
RAISED = ["orders", "payments", "clicks"]
MERGED = "_merged.orders__payments"
# Only HOME writes and trims it.
TRIMMED = "trimmed"
ROAMING_GROUPS, NATIVE_GROUPS = ["roaming", "spared"], ["causal", "per-key"]
MAX_PARTITIONS, FORCED_MOVES = 24, 6
Logs = dict["Partition", list[sennit.Entry]]


class Partition(NamedTuple):
    region: str
    topic: str
    number: int


def settings(cluster: Cluster, region: str) -> dict[str, Any]:
    common = {"bootstrap.servers": cluster.brokers(region), "log_level": 0, "reconnect.backoff.max.ms": 500,
              "topic.metadata.refresh.interval.ms": 3000, "socket.timeout.ms": 8000, "allow.auto.create.topics": False}
    secure = {"security.protocol": "SASL_SSL", "sasl.mechanism": "PLAIN", "sasl.username": "token", "sasl.password": cluster.token,
              "ssl.ca.location": str(cluster.folder / "authority.pem")}
    return common | (secure if cluster.token else {})


def new_producer(cluster: Cluster, region: str, random: Random) -> Any:
    own = {"enable.idempotence": True, "partitioner": "murmur2_random", "message.timeout.ms": 0, "request.timeout.ms": 3000,
           "linger.ms": random.choice([0, 20]), "compression.type": random.choice(["none", "gzip", "snappy", "lz4", "zstd"])}
    return kafka.Producer(settings(cluster, region) | own)


def new_consumer(cluster: Cluster, region: str, group: str = "unused", marks_ends: bool = False, **more: object) -> "closing[Any]":
    own = {"group.id": group, "client.id": f"_group.{group}" if group.startswith("spared") else "audit",
           "enable.auto.commit": False, "enable.partition.eof": marks_ends, "fetch.wait.max.ms": 20 if marks_ends else 500,
           "auto.offset.reset": "error" if group == "unused" else "earliest", "session.timeout.ms": 6000, "heartbeat.interval.ms": 500}
    return closing(kafka.Consumer(settings(cluster, region) | own | more))


def replay(cluster: Cluster) -> Logs:
    def read(partition: Partition) -> list[sennit.Entry]:
        client, (_, name, number) = clients[partition.region], partition
        shards = list(map(client.topic, RAISED[:2])) if name == MERGED else client.topic(name).shard(number)
        return list(client.session().read(shards, start="oldest" if name == TRIMMED else "beginning"))

    clients = {region: sennit.connect(cluster.file, region=region, token=cluster.token) for region in REGIONS}
    partitions = [Partition(region, name, number) for region, client in clients.items() for name in (*RAISED, TRIMMED, MERGED)
                  for number in range(1 if name == MERGED else client.describe_topic(name).shard_count)]
    print("  replaying at", time.strftime("%T"))
    with ThreadPoolExecutor(8) as pool:
        return dict(zip(partitions, pool.map(read, partitions), strict=True))


def fetched_ms(entry: sennit.Entry) -> int:
    """The timestamp that a fetch gives it."""
    return round(entry.time.timestamp() * 1000) if entry.timestamp_ms is None else entry.timestamp_ms


def some(what: str, posts: set[Post]) -> Iterator[str]:
    if posts:
        yield f"{len(posts)} records were {what}, such as {min(posts)}"


def early_payments(posts: Iterable[Post]) -> set[Post]:
    places = {post: place for place, post in enumerate(dict.fromkeys(posts))}
    return {post for post, place in places.items() if places.get(post._replace(topic="orders"), len(places)) > place}


def first_offset(region: str) -> int:
    return list(REGIONS).index(region) << 39


class Shop:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.random = cluster, Random(seed)
        self.clients = {region: sennit.connect(cluster.file, region=region) for region in REGIONS}
        self.admins: dict[str, Any] = {region: AdminClient(settings(cluster, region)) for region in (HOME, OTHER)}
        self.stop, self.give_up = threading.Event(), threading.Event()
        self.acknowledged: set[Post] = set()
        # What any client was told is at each offset, and the end that those answers imply. Both count from the region's first.
        self.told: defaultdict[Partition, dict[int, Post]] = defaultdict(dict)
        self.ends: Counter[Partition] = Counter()
        self.consumed: dict[str, set[Post]] = {group: set() for group in ("settled", *ROAMING_GROUPS)}
        self.commits: Counter[Partition] = Counter()
        self.offsets_for_times: list[tuple[Partition, int, int]] = []
        self.trim_asked, self.trim_done = 0, 0
        self.complaints: list[str] = []
        self.events: Counter[str] = Counter()

    @contextmanager
    def attempt(self, what: str) -> Iterator[None]:
        try:
            yield
            self.events[what] += 1
        except kafka.KafkaException as error:
            self.events[f"{what}: {error.args[0].name()}"] += 1

    def note(self, region: str, record: Any) -> tuple[Partition, int, Post]:
        partition, offset, post = Partition(region, record.topic(), record.partition()), record.offset(), parse(record.value())
        if offset is not None and offset >= 0:
            offset -= first_offset(region)
            if (known := self.told[partition].setdefault(offset, post)) != post:
                self.complaints.append(f"offset {offset} of {partition} was both {known} and {post}")
            self.ends[partition] = max(self.ends[partition], offset + 1)
        return partition, offset, post

    def poll(self, consumer: Any, region: str) -> list[tuple[Partition, int, Post]]:
        records = consumer.consume(500, 0.1)
        for error in filter(None, (record.error() for record in records)):
            self.events[f"fetches: {error.name()}"] += 1
            if error.code() == KafkaError._AUTO_OFFSET_RESET:
                self.complaints.append(f"in {region}: {error.str()}")
        return [self.note(region, record) for record in records if not record.error()]

    def send(self, producer: Any, region: str, post: Post, random: Random) -> None:
        def on_delivery(error: Any, record: Any) -> None:
            if not error:
                self.acknowledged.add(self.note(region, record)[2])
            else:
                self.complaints.append(f"{post} failed: {error}")

        producer.produce(post.topic, str(post), post.key, headers={"filler": random.randbytes(200)}, on_delivery=on_delivery)
        producer.poll(0)

    def produce(self, random: Random, region: str, author: str) -> None:
        producer, numbers = new_producer(self.cluster, region, random), count()
        while not self.stop.wait(0.02):
            for topic in random.choices(["orders", "clicks", *[TRIMMED] * (region == HOME)], k=6):
                self.send(producer, region, Post(topic, random.choice(KEYS), author, next(numbers)), random)
        assert not producer.flush(50), "records were left unanswered"

    def tail(self, random: Random, region: str, topic: str, pays: bool = False) -> None:
        producer, due, looked = new_producer(self.cluster, region, random), dict[int, int](), 0.0
        with new_consumer(self.cluster, region) as consumer:
            while not (self.stop if pays else self.give_up).is_set():
                if time.monotonic() > looked + 2:
                    with self.attempt("lookups"):
                        for number in consumer.list_topics(topic, 2).topics[topic].partitions.keys() - due.keys():
                            consumer.incremental_assign([TopicPartition(topic, number, first_offset(region) + due.setdefault(number, 0))])
                    looked = time.monotonic()
                for partition, offset, post in self.poll(consumer, region):
                    assert offset == due[partition.number], f"{partition} gave offset {offset} for {due[partition.number]}"
                    due[partition.number] += 1
                    if pays:
                        self.send(producer, region, post._replace(topic="payments"), random)
        assert not producer.flush(50), "records were left unanswered"

    def browse(self, random: Random, region: str) -> None:
        """Asks for ends and for the offsets of times, and reads from old offsets."""
        began_ms, first = int(time.time() * 1000), first_offset(region)
        with new_consumer(self.cluster, region) as consumer:
            while not self.stop.wait(0.1):
                if not (known := [each for each in list(self.ends.items()) if each[0].region == region and each[0].topic != TRIMMED]):
                    continue
                (partition, end), time_ms = random.choice(known), random.randint(began_ms, int(time.time() * 1000))
                with self.attempt("seeks"):
                    low, high = consumer.get_watermark_offsets(TopicPartition(*partition[1:]), 3)
                    if low != first or high < first + end:
                        self.complaints.append(f"{partition} was said to span {low} to {high}, after offset {end - 1} was given")
                    [found] = consumer.offsets_for_times([TopicPartition(*partition[1:], time_ms)], 3)
                    if not found.error:
                        self.offsets_for_times.append((partition, time_ms, found.offset - first if found.offset >= 0 else end))
                    start = random.randrange(end)
                    consumer.assign([TopicPartition(*partition[1:], first + start)])
                    offsets = [offset for _ in range(8) for _, offset, _ in self.poll(consumer, region)]
                    assert offsets == list(range(start, start + len(offsets))), f"{partition} from {start} gave {offsets[:5]}"

    def be_a_member(self, random: Random, region: str, group: str) -> None:
        def on_assign(consumer: Any, partitions: list[Any]) -> None:
            owed = self.commits.copy()
            with self.attempt("assignments"):
                for each in consumer.committed(partitions, 3) if group == "settled" and partitions else ():
                    if not each.error and max(each.offset, 0) < (due := owed[Partition(region, each.topic, each.partition)]):
                        self.complaints.append(f"the settled group was given {each}, after it had committed {due}")

        while not self.give_up.is_set():
            with new_consumer(self.cluster, region, group) as consumer:
                consumer.subscribe(RAISED, on_assign=on_assign)
                while not self.give_up.is_set() and (self.stop.is_set() or random.random() > 0.003):
                    if got := self.poll(consumer, region):
                        self.consumed[group].update(post for _, _, post in got)
                        self.events[f"consumed by {group} in {region}"] += len(got)
                        with self.attempt("commits"):
                            for each in consumer.commit(asynchronous=False):
                                if group == "settled" and not each.error and each.offset >= 0:
                                    self.commits[Partition(region, each.topic, each.partition)] = each.offset

    def be_a_native_member(self, random: Random, region: str, group: Any) -> None:
        client = sennit.connect(self.cluster.file, region=region, timeout=4)
        while not self.give_up.wait(0.1):
            with passing_trouble(), client.session().join_group(group, map(client.topic, RAISED[:2]), order=group) as member:
                results = client.topic(group)
                while not self.give_up.is_set() and (self.stop.is_set() or random.random() > 0.001):
                    with passing_trouble():
                        if batch := member.batch(1):
                            member.commit_with(results, b" ".join(entry.data for entry in batch))

    def move(self, random: Random, group: str) -> None:
        forced, kind = 0, ["--kafka"] * (group in ROAMING_GROUPS)
        for turn in count():
            if self.stop.wait(random.uniform(4, 12)):
                return
            command = ["group", "move", group, *kind, "--region", (OTHER, HOME)[turn % 2], "--timeout", "3s"]
            # An operator forces a move that has failed, and sometimes one that would not have.
            if random.random() < 0.7 and self.cluster.run(*command).returncode == 0:
                self.events["moves"] += 1
            elif forced < FORCED_MOVES:
                forced += 1
                self.events["forced moves"] += self.cluster.run(*command, "--force").returncode == 0

    def raise_counts(self, random: Random, region: str) -> None:
        while not self.stop.wait(random.uniform(5, 25)):
            topic, admin = random.choice(RAISED), self.admins[region]
            with self.attempt("raises"):
                if 0 < (many := len(admin.list_topics(topic, 3).topics[topic].partitions) * random.choice([2, 2, 3])) <= MAX_PARTITIONS:
                    admin.create_partitions([NewPartitions(topic, many)], request_timeout=10)[topic].result()

    def trim(self, random: Random) -> None:
        with new_consumer(self.cluster, HOME) as consumer:
            while not self.stop.wait(3):
                with self.attempt("trims"):
                    low, high = consumer.get_watermark_offsets(TopicPartition(TRIMMED, 0), 3)
                    if not self.trim_done <= low <= self.trim_asked:
                        self.complaints.append(f"the first offset is {low}, after trims to between {self.trim_done} and {self.trim_asked}")
                    offset = random.randint(low, (low + high) // 2)
                    self.trim_asked = max(self.trim_asked, offset)
                    [outcome] = self.admins[HOME].delete_records([TopicPartition(TRIMMED, 0, offset)], request_timeout=5).values()
                    outcome.result()
                    self.trim_done = offset

    def renew_a_topic(self, random: Random) -> None:
        """One producer and one group outlive each topic of a name. The group must get all of each, and nothing older."""
        admin, producer = self.admins[HOME], new_producer(self.cluster, HOME, random)

        def insist(call: Callable[..., Any], argument: object, as_good: int) -> None:
            while not self.give_up.wait(0.5):
                error = call([argument], request_timeout=30)["renewed"].exception()
                if not error or error.args[0].code() == as_good:
                    return

        for life in count():
            if self.stop.is_set():
                return
            insist(admin.create_topics, NewTopic("renewed", 1 + life % 3), KafkaError.TOPIC_ALREADY_EXISTS)
            outcomes, got = list[tuple[Any, Any]](), dict[int, bytes]()
            while sum(not error for error, _ in outcomes) < 5 and not self.give_up.wait(0.1):
                # librdkafka itself refuses this until it has looked the topic up again.
                with self.attempt("sends to a new topic"):
                    producer.produce("renewed", f"{life}-{len(outcomes)}", partition=0, on_delivery=lambda *it, to=outcomes: to.append(it))
                assert not producer.flush(90), "a record for a new topic was left unanswered"
            stored = {record.offset(): record.value() for error, record in outcomes if not error}
            with new_consumer(self.cluster, HOME, "renewed") as consumer:
                consumer.subscribe(["renewed"])
                deadline = time.monotonic() + 55
                while max(got, default=-1) < max(stored) and time.monotonic() < deadline:
                    got |= {record.offset(): record.value() for record in consumer.consume(10, 0.2) if not record.error()}
                with self.attempt("lives of a topic"):
                    consumer.commit(asynchronous=False)
            if stored.items() - got.items() or not all(value.startswith(b"%d-" % life) for value in got.values()):
                self.complaints.append(f"life {life} of a topic was given {stored}, and its group got {got}")
            insist(admin.delete_topics, "renewed", KafkaError.UNKNOWN_TOPIC_OR_PART)

    def await_backlogs(self) -> None:
        for origin in self.clients.values():
            session = origin.session()
            for topic in map(origin.topic, {topic.name for topic in origin.topics()} & {*RAISED, TRIMMED}):
                list(session.read(topic, start="oldest"))
            session.append(0, "")
            for client in self.clients.values():
                client.session().follow(session.context)

    def run(self) -> list[str]:
        def start(work: Callable[..., None], *arguments: object) -> tuple[str, Future[None]]:
            return f"{work.__name__}{arguments}", pool.submit(work, Random(self.random.random()), *arguments)

        def failures(tasks: list[tuple[str, Future[None]]]) -> list[str]:
            return [f"{name} failed: {error!r}" for name, task in tasks if (error := task.exception(120))]

        for name in (*RAISED[:2], TRIMMED, *NATIVE_GROUPS):
            self.clients[HOME].create_topic(name, 1)
        self.admins[HOME].create_topics([NewTopic("clicks", 2)])["clicks"].result()
        marked = self.cluster.run("group", "repeats", "roaming", "accept", "--kafka", "--region", HOME)
        assert marked.returncode == 0, marked.stderr
        for group in ROAMING_GROUPS:
            marked = self.cluster.run("group", "lower-offsets", group, "accept", "--kafka", "--region", HOME)
            assert marked.returncode == 0, marked.stderr
        self.await_backlogs()
        with ThreadPoolExecutor(80) as pool:
            try:
                both = HOME, OTHER
                readers = [start(self.tail, region, topic) for region in both for topic in (*RAISED, MERGED)]
                readers += [start(self.be_a_member, HOME, "settled") for _ in range(3)]
                readers += [start(self.be_a_member, region, group) for region in both for group in ROAMING_GROUPS]
                readers += [start(self.be_a_native_member, region, group) for region in both * 2 for group in NATIVE_GROUPS]
                writers = [start(self.produce, region, f"{region}{n}") for n, region in enumerate((HOME, *both))]
                writers += [start(self.tail, OTHER, "orders", True), start(self.trim), start(self.renew_a_topic)]
                writers += [start(work, region) for work in (self.browse, self.raise_counts) for region in both]
                writers += [start(self.move, group) for group in (*ROAMING_GROUPS, *NATIVE_GROUPS)]
                try:
                    suffer(self.cluster, [node["name"] for node in self.cluster.status()["nodes"] if node["region"] == HOME], self.random)
                except Unhealthy as unhealthy:
                    self.complaints.append(str(unhealthy))
                self.stop.set()
                self.complaints += failures(writers)
                self.await_backlogs()
                logs = replay(self.cluster)
                deadline = time.monotonic() + 60
                while (problems := list(self.judge_groups(logs))) and time.monotonic() < deadline:
                    time.sleep(2)
                self.complaints += problems
            finally:
                self.stop.set()
                self.give_up.set()
        counts = Counter(partition.topic for partition in logs if partition.region == HOME)
        print(f"  acknowledged {len(self.acknowledged)}; {dict(counts)}; {dict(sorted(self.events.items()))}")
        restored = self.judge_a_restore(self.cluster, logs) if isinstance(self.cluster, Outages) else ()
        return [*self.complaints, *failures(readers), *self.judge_offsets(logs), *self.judge_logs(logs), *restored]

    def judge_offsets(self, logs: Logs) -> Iterator[str]:
        whole, left = ([entry.stamp for entry in logs[Partition(region, TRIMMED, 0)]] for region in (OTHER, HOME))
        if not self.trim_done <= len(whole) - len(left) <= self.trim_asked or whole[len(whole) - len(left):] != left:
            yield f"{len(left)} of {len(whole)} are left, after trims to between {self.trim_done} and {self.trim_asked}"
        for partition, told in self.told.items():
            log = logs[partition._replace(region=OTHER) if partition.topic == TRIMMED else partition]
            if wrong := told.items() - enumerate(parse(entry.data) for entry in log):
                yield f"{len(wrong)} offsets of {partition} differ from its replay, such as {min(wrong)}"
        for partition, time_ms, offset in self.offsets_for_times:
            if any(fetched_ms(entry) >= time_ms for entry in logs[partition][:offset]):
                yield f"offset {offset} of {partition} skips a record of time {time_ms} or later"

    def judge_logs(self, logs: Logs) -> Iterator[str]:
        for region in REGIONS:
            posts = {partition: [parse(entry.data) for entry in log] for partition, log in logs.items() if partition.region == region}
            yield from some(f"before their orders in {region}", early_payments(posts.pop(Partition(region, MERGED, 0))))
            copies = Counter(post for log in posts.values() for post in log)
            yield from some(f"doubled in {region}", {post for post, times in copies.items() if times > 1})
            lost = {post for post in self.acknowledged - copies.keys() if (region, post.topic) != (HOME, TRIMMED)}
            yield from some(f"acknowledged, yet not in {region}", lost)
            for partition, log in posts.items():
                if partition.topic != "payments":
                    got = sorted(log, key=lambda post: post.author)
                    yield from difference(f"by author, {partition}", got, sorted(log, key=lambda post: post[2:]))

    def judge_groups(self, logs: Logs) -> Iterator[str]:
        due = {parse(entry.data) for partition, log in logs.items() if partition[:2] in [(HOME, name) for name in RAISED] for entry in log}
        for group, consumed in self.consumed.items():
            yield from some(f"never given to the {group} group", due - consumed)
        client, entries = self.clients[HOME], {parse(entry.data): entry for entry in logs[Partition(HOME, MERGED, 0)]}
        for group in NATIVE_GROUPS:
            done = Counter(parse(data) for result in client.session().read(client.topic(group)) for data in result.data.split())
            yield from some(f"without a result of the {group} group", entries.keys() - done.keys())
            yield from some(f"done before their orders by the {group} group", early_payments(done))
            for region in HOME, OTHER:
                status = json.loads(self.cluster.run("group", "describe", group, "--json", "--region", region).stdout)
                ranges = [each for work in status["repeated"] for each in work["entries"]]
                twice = [entries[post] for post, times in done.items() if times > 1]
                self.events[f"done twice by {group}"] = len(twice)
                if hidden := [entry for entry in twice if not any(is_within(entry, **each) for each in ranges)]:
                    yield f"{region} does not name {len(hidden)} entries that the {group} group did twice, such as {hidden[0]}: {ranges}"
                if status["lag_entries"]:
                    yield f"in {region}, the {group} group ends with a lag of {status['lag_entries']}"

    def judge_a_restore(self, old: Outages, logs: Logs) -> Iterator[str]:
        """A cluster from HOME's bucket must have the same entries, and the same offsets and commits in a higher numbering."""
        def answers(cluster: Cluster) -> dict[str, object]:
            partitions = [TopicPartition(*partition[1:]) for partition in logs if partition.region == HOME]
            client = sennit.connect(cluster.file, region=HOME, token=cluster.token)
            with new_consumer(cluster, HOME, "settled") as consumer:
                first, _ = consumer.get_watermark_offsets(TopicPartition("orders", 0), 30)
                assert (first == 0) == (cluster is old), f"offsets begin at {first}"
                return {"ends": [[it - first for it in consumer.get_watermark_offsets(each, 30)] for each in partitions],
                        "commits": [each.offset - first if each.offset >= 0 else None for each in consumer.committed(partitions, 30)],
                        "lags": [client.describe_group(group).lag_entries for group in NATIVE_GROUPS],
                        "topics": [(topic.name, topic.shards) for topic in client.topics()]}

        before = answers(old)
        old.await_uploads()
        source = "--from", old.s3.url(HOME), "--bucket", old.s3.url("restored-{region}")
        with Deployment(old.folder / "restored", dict.fromkeys(REGIONS, 1), restore=source) as new:
            after = replay(new)
            for partition in logs:
                # Every region gets the trims of the source.
                due = logs[partition._replace(region=HOME) if partition.topic == TRIMMED else partition]
                yield from difference(f"restored, {partition}", *([parse(it.data) for it in log] for log in (after.get(partition, []), due)))
            yield from (f"the {what} were {before[what]}, and are restored as {now}" for what, now in answers(new).items() if now != before[what])


def is_within(entry: sennit.Entry, origin: str, after: str | None, through: str) -> bool:
    return entry.origin == origin and (after is None or sennit.Stamp(after) < entry.stamp) and entry.stamp <= sennit.Stamp(through)


if __name__ == "__main__":
    sys.exit(main(__doc__, lambda cluster, seed: Shop(cluster, seed).run(), "--lanes", "5"))
