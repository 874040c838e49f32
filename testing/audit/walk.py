"""A random walk through raises, deletions, trims, splits and restarts, one step at a time, so that each answer has one right value.

Clients keep their old topics, bookmarks, readers and state machines. Usage: SENNIT_BINARY=... python walk.py [SEED]
"""

import json
import sys
import time
import traceback
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count, islice
from random import Random
from typing import Any
from urllib.error import HTTPError
from urllib.parse import urlencode
from urllib.request import urlopen

import sennit
from cluster import Cluster
from confluent_kafka import KafkaError, KafkaException, TopicPartition
from crowd import HOME, OTHER, main
from kafka_clients import new_consumer

REGIONS, NAMES, KEYS = [HOME, OTHER], ["a", "b", "c"], [f"key-{number}" for number in range(6)]
STEPS, MAX_SHARDS = 900, 48


@dataclass(eq=False)
class Life:
    """One topic of a name. `left` has the entries that each region can read, and `trimmed` those that it has dropped."""

    name: str
    is_raised: bool = field(default=False, repr=False)
    left: dict[str, set[int]] = field(default_factory=lambda: {region: set() for region in REGIONS}, repr=False)
    trimmed: dict[str, set[int]] = field(default_factory=lambda: {region: set() for region in REGIONS}, repr=False)


@dataclass
class Post:
    """An entry, whose data is its index among all posts."""

    region: str
    lives: list[Life]
    key: str
    stamp: sennit.Stamp
    options: dict[str, Any]


@dataclass
class Place:
    """A reader or a group, and the entries that it has passed."""

    name: str
    lives: list[Life]
    region: str
    key: str | None = None
    bookmark: str = field(default="beginning", repr=False)
    passed: set[int] = field(default_factory=set, repr=False)


class User:
    """A client that looks each topic up only once."""

    def __init__(self, cluster: Cluster, region: str) -> None:
        self.region, self.client = region, sennit.connect(cluster.file, region=region)
        self.known: dict[Life, sennit.Topic] = {}
        self.machine: sennit.StateMachine[dict[str, int]] | None = None

    def topics(self, lives: list[Life]) -> list[sennit.Topic]:
        self.known |= {life: self.client.describe_topic(life.name) for life in lives if life not in self.known}
        return [self.known[life] for life in lives]


def numbers(entries: Iterable[sennit.Entry]) -> list[int]:
    return [int(entry.data) for entry in entries]


def count_up(state: dict[str, int], entry: sennit.Entry) -> None:
    key, number = entry.data.decode().split()
    assert int(number) == state.get(key, 0) + 1, f"{key} went from {state.get(key)} to {number}"
    state[key] = int(number)


class Walk:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.random, self.serials = cluster, Random(seed), count()
        self.users = {region: [User(cluster, region) for _ in range(3)] for region in REGIONS}
        self.admins = {region: sennit.connect(cluster.file, region=region) for region in REGIONS}
        self.http = {node["region"]: node["http"] for node in cluster.status()["nodes"]}
        self.lives = [self.create(name) for name in NAMES]
        self.ledger, self.counters = self.create("ledger"), Counter[str]()
        self.posts: list[Post] = []
        self.readers: list[Place] = []
        self.groups: list[Place] = []
        self.followers: list[tuple[Place, sennit.Reader]] = []
        self.kafka_groups: list[Place] = []
        self.offsets: dict[object, int] = {}
        self.moved: set[str] = set()
        self.is_split = False

    def create(self, name: str) -> Life:
        self.admins[self.random.choice(REGIONS)].create_topic(name, self.random.choice([1, 2, 3]))
        return Life(name)

    def some_lives(self) -> list[Life]:
        return self.random.sample(self.lives, self.random.choice([1, 1, 2]))

    def settle(self) -> None:
        """Lets each region get all that the other has."""
        if self.is_split:
            return
        for origin, region in REGIONS, REGIONS[::-1]:
            session = self.admins[origin].session()
            session.append(range(4), "")
            self.admins[region].session().follow(session.context)
            for life in self.lives:
                life.left[region] |= (life.left[origin] | life.trimmed[origin]) - life.trimmed[region]

    def due(self, place: Place, region: str) -> set[int]:
        return {number for life in place.lives for number in life.left[region] | life.trimmed[region]} - place.passed

    def is_behind_a_trim(self, place: Place, region: str) -> bool:
        return any(life.trimmed[region] - place.passed for life in place.lives)

    def take(self, place: Place, region: str, got: list[int], is_all: bool = True) -> None:
        """Checks what a reader or a group got."""
        due = self.due(place, region)
        assert len(set(got)) == len(got) and due >= set(got), f"{place} got {got}, where {sorted(due)} were due"
        for origin in REGIONS:
            for key in [place.key] if place.key else KEYS:
                owed = [number for number in sorted(due) if (self.posts[number].region, self.posts[number].key) == (origin, key)]
                had = [number for number in got if number in owed]
                assert had == (owed if is_all else owed[:len(had)]), f"{place} got {had} of {key} from {origin}, where {owed} were due"
        place.passed |= due if is_all else set(got)

    # The steps. Each returns words for the trace.

    def append(self, user: User) -> object:
        lives, key = self.some_lives(), self.random.choice(KEYS)
        options: dict[str, Any] = {"key": key, "tag": key, "idempotency_key": self.random.choice([None, user.client.new_key()])}
        stamp = user.client.session().append([topic.key(key) for topic in user.topics(lives)], str(len(self.posts)), **options)
        return self.add(Post(user.region, lives, key, stamp, options))

    def add(self, post: Post) -> object:
        for life in post.lives:
            life.left[post.region].add(len(self.posts))
        self.posts.append(post)
        self.settle()
        return len(self.posts) - 1, post.lives, post.key

    def repeat(self, user: User) -> object:
        keyed = [(number, post) for number, post in enumerate(self.posts) if post.options.get("idempotency_key")]
        for number, post in self.random.sample(keyed, min(10, len(keyed))):
            if post.region == user.region and set(post.lives) <= set(self.lives):
                stamp = user.client.session().append([topic.key(post.key) for topic in user.topics(post.lives)], str(number), **post.options)
                assert stamp == post.stamp, f"a repeat of {number} got {stamp}, and not {post.stamp}"
        return None

    def guard(self, user: User) -> object:
        if not (places := [place for place in self.readers if place.bookmark != "beginning" and place.region == user.region]):
            return None
        place = self.random.choice(places)
        lives, key = [self.random.choice(place.lives)], place.key or self.random.choice(KEYS)
        unseen = (self.posts[number] for number in self.due(Place("", lives, "", passed=place.passed), user.region))
        in_the_way = {post.stamp for post in unseen if (post.region, post.key) == (user.region, key)}
        try:
            stamp = user.client.session().append(user.topics(lives), str(len(self.posts)), key=key, tag=key, unless_changed=place.bookmark)
        except sennit.Conflict as conflict:
            is_stale = lives[0].is_raised and "the guard is older" in str(conflict)
            assert is_stale or conflict.conflict in in_the_way, f"{conflict} is not among {in_the_way}"
            return place, "conflict"
        assert not in_the_way, f"a guard from {place} missed {in_the_way}"
        return self.add(Post(user.region, lives, key, stamp, {}))

    def begin_a_reader(self, user: User) -> object:
        place = Place(f"reader-{next(self.serials)}", self.some_lives(), user.region, self.random.choice([None, None, *KEYS[:2]]))
        if self.random.random() < 0.5:
            place.passed = self.due(place, user.region)
            reader = user.client.session().read(self.shards(user, place), start="end", follow=True)
            place.bookmark = reader.bookmark
            if self.random.random() < 0.5:
                self.followers = [*self.followers[-7:], (place, reader)]
                return "follower", place
        self.readers = [*self.readers[-7:], place]
        return place, len(place.passed)

    def shards(self, user: User, place: Place) -> list[sennit.Topic | sennit.TopicKey]:
        return [topic.key(place.key) if place.key else topic for topic in user.topics(place.lives)]

    def read_on(self, user: User) -> object:
        if not (places := [place for place in self.readers if place.region == user.region or not self.is_split]):
            return None
        place, limit = self.random.choice(places), self.random.choice([2, 1000, 1000])
        try:
            if len(place.lives) == 1 and self.random.random() < 0.4:
                query = {"topic": place.lives[0].name, "key": place.key, "limit": limit, "bookmark": place.bookmark.removeprefix("beginning")}
                with urlopen(f"http://{self.http[user.region]}/v1/read?{urlencode([it for it in query.items() if it[1]])}") as answer:
                    page = json.load(answer)
                got, bookmark, is_all = [int(entry["data"]) for entry in page["entries"]], page["bookmark"], page["at_end"]
            else:
                with user.client.session().read(self.shards(user, place), start=place.bookmark) as reader:
                    got = numbers(islice(reader, limit))
                    bookmark, is_all = reader.bookmark, len(got) < limit
        except (sennit.Trimmed, HTTPError) as error:
            assert getattr(error, "code", 410) == 410 and self.is_behind_a_trim(place, user.region), f"{place} got {error!r}"
            self.readers.remove(place)
            return place, "trimmed"
        self.take(place, user.region, got, is_all)
        place.bookmark, place.region = bookmark, user.region
        return place, got

    def drain_followers(self, user: User) -> object:
        for place, reader in self.followers:
            owed, got = {number for number in self.due(place, place.region) if place.key in (None, self.posts[number].key)}, list[int]()
            with suppress(TimeoutError):
                while True:
                    got += numbers(reader.batch(30 if owed - set(got) else 0.01))
            self.take(place, place.region, [number for number in got if place.key in (None, self.posts[number].key)])
        return None

    def measure(self, user: User) -> object:
        life, session = self.random.choice(self.lives), user.client.session()
        [topic], left = user.topics([life]), life.left[user.region]
        size = user.client.topic_size(topic)
        assert (size.entries, size.appended) == (len(left), len(left | life.trimmed[user.region])), f"{life} has {len(left)}, not {size}"
        admin = self.admins[user.region]
        log = list(admin.session().read(admin.describe_topic(life.name), start="oldest"))
        assert sorted(numbers(log)) == sorted(left), f"{life} has {numbers(log)}, and not {sorted(left)}"
        if log and not life.trimmed[user.region]:
            at = self.random.randrange(len(log))
            assert numbers(session.read(topic, last=len(log) - at)) == numbers(log[at:]), f"the last {len(log) - at} of {life} differ"
            got = set(numbers(session.read(topic, start=log[at].time)))
            assert got >= {int(entry.data) for entry in log if entry.time >= log[at].time}, f"a read of {life} from a time skips"
            if log[at].origin == user.region:
                assert numbers(session.read(topic, start=log[at].stamp)) == numbers(log[at:]), f"a read of {life} from a stamp differs"
        return life

    def begin_a_group(self, user: User) -> object:
        group, start = Place(f"group-{next(self.serials)}", self.some_lives(), user.region), self.random.choice(["beginning", "end"])
        if start == "end" or self.is_behind_a_trim(group, user.region):
            start, group.passed = "end", self.due(group, user.region)
        order: Any = self.random.choice(["causal", "per-key"])
        self.groups = [*self.groups[-4:], group]
        if self.is_split:
            user.client.session().join_group(group.name, user.topics(group.lives), start=start, order=order).leave()
            user.client.move_group(group.name, force=True)
        return start, order, self.consume(user, group, start=start, order=order)

    def consume(self, user: User, group: Place, **options: Any) -> object:
        limit, commits = self.random.choice([2, 5, 1000]), self.random.random() < 0.8
        with user.client.session().join_group(group.name, user.topics(group.lives), follow=False, **options) as member:
            got, passed = numbers(islice(member, limit)), set(group.passed)
            self.take(group, user.region, got, len(got) < limit)
            if commits:
                member.commit()
            else:
                group.passed = passed
        return group, got, commits

    def use_a_group(self, user: User) -> object:
        if not (groups := [group for group in self.groups if group.region == user.region or not self.is_split]):
            return None
        group, action = self.random.choice(groups), self.random.choice(["consume"] * 4 + ["describe", "describe", "reset"])
        if group.region != user.region:
            user.client.move_group(group.name)
            group.region = user.region
        if self.is_behind_a_trim(group, user.region):
            with suppress(sennit.Trimmed):
                status = user.client.describe_group(group.name)
                raise AssertionError(f"{group} is behind a trim, and is described as {status}")
            action = "reset"
        if action == "consume":
            return self.consume(user, group)
        if action == "reset":
            is_whole = not any(life.trimmed[user.region] for life in group.lives)
            user.client.reset_group(group.name, action := self.random.choice(["end", *["beginning"] * is_whole]))
            group.passed = group.passed | self.due(group, user.region) if action == "end" else set()
        status, lag = user.client.describe_group(group.name), sum(len(life.left[user.region] - group.passed) for life in group.lives)
        backlog = numbers(user.client.session().read(user.topics(group.lives), start=status.bookmark))
        assert (status.lag_entries, set(backlog)) == (lag, self.due(group, user.region)), f"{group} lags by {lag}, not {backlog}: {status}"
        return group, action

    def use_a_kafka_group(self, user: User) -> object:
        """A group of two topics reads them merged, and so gets an atomic entry once for each."""
        if self.random.random() < 0.15 or not (groups := [it for it in self.kafka_groups if it.region == user.region or not self.is_split]):
            groups = [Place(f"{self.random.choice(['spared', 'plain'])}-{next(self.serials)}", self.some_lives(), user.region)]
            self.kafka_groups = self.kafka_groups[-3:] + groups
            for hazard in ["lower-offsets"] + ["repeats"] * groups[0].name.startswith("plain"):
                done = self.cluster.run("group", hazard, groups[0].name, "accept", "--kafka", "--region", user.region)
                assert done.returncode == 0, done.stderr
        group = self.random.choice(groups)
        if group.region != user.region:
            done = self.cluster.run("group", "move", group.name, "--kafka", "--region", user.region)
            assert done.returncode == 0, done.stderr
            group.region = user.region
            self.moved.add(group.name)
        topic = "_merged." * (len(group.lives) > 1) + "__".join(life.name for life in group.lives)
        got, places = list[int](), list[TopicPartition]()
        with new_consumer(self.cluster, user.region, group.name, marks_ends=True) as consumer:
            many = 1 if len(group.lives) > 1 else user.client.describe_topic(topic).shard_count
            if (listed := consumer.list_topics(topic, 30).topics[topic]).error and self.is_split and len(group.lives) > 1:
                self.kafka_groups.remove(group)
                return listed.error
            assert len(listed.partitions) == many, f"{topic} has {many} partitions, and is listed as {listed!r}"
            records, unended = {number: list[Any]() for number in range(many)}, set(range(many))
            consumer.assign([TopicPartition(topic, number) for number in records])
            while unended:
                assert (record := consumer.poll(40)) is not None, f"{group} did not reach the end of {unended}"
                if not record.error():
                    records[record.partition()].append(record)
                elif record.error().code() == KafkaError._PARTITION_EOF:
                    unended.discard(record.partition())
                    places.append(TopicPartition(topic, record.partition(), record.offset()))
            passed = set(group.passed)
            for place in places:
                for record in (part := records[place.partition]):
                    got.append(number := int(record.value()))
                    known = self.offsets.setdefault((user.region, *group.lives, place.partition, record.offset()), number)
                    assert known == number, f"offset {record.offset()} of {topic}/{place.partition} was {known}, and is {number}"
                # It commits only some, and never between the two copies of an atomic entry.
                if part and self.random.random() < 0.5:
                    value = self.random.choice(part).value()
                    place.offset = next(record.offset() for record in part if record.value() == value)
                group.passed |= {int(record.value()) for record in part if record.offset() < place.offset}
            assert not any(each.error for each in consumer.commit(offsets=places, asynchronous=False))
        left = {number for life in group.lives for number in life.left[user.region]}
        is_cut_short = len(group.lives) > 1 and any(any(life.trimmed.values()) for life in group.lives)
        assert left >= set(got) and (is_cut_short or left <= passed | set(got)), f"{group} got {got}, where {left - passed} were due"
        if group.name not in self.moved:
            assert passed.isdisjoint(got), f"{group} got {passed.intersection(got)} again"
        # It has gone on from the earliest offset.
        group.passed.update(*(life.trimmed[user.region] for life in group.lives))
        return group, got, "again", passed.intersection(got), [(place.partition, place.offset) for place in places]

    def update(self, user: User) -> object:
        if user.machine is None or self.random.random() < 0.2:
            [topic], empty = user.topics([self.ledger]), dict[str, int]()
            user.machine = user.client.session().state_machine("ledger", topic, empty, count_up, commutes=True, snapshot_every=None, trim=True)
        key = f"{user.region}-{self.random.choice(KEYS)}"
        user.machine.update(key, lambda state: f"{key} {state.get(key, 0) + 1}")
        self.counters[key] += 1
        state = user.machine.catch_up()
        assert all(state.get(key) == due for key, due in self.counters.items() if key.startswith(user.region)), (state, self.counters)
        if not self.is_split and self.random.random() < 0.2:
            self.settle()
            return user.machine.save_snapshot()
        return key

    def raise_a_count(self, user: User) -> object:
        life = self.random.choice([*self.lives, self.ledger])
        if (shards := user.client.describe_topic(life.name).shard_count * self.random.choice([2, 2, 3])) <= MAX_SHARDS:
            user.client.resize_topic(life.name, shards)
            life.is_raised = True
            self.settle()
        return life, shards

    def trim(self, user: User) -> object:
        if not (places := [it for it in self.readers if not it.key and it.bookmark != "beginning" and it.region == user.region]):
            return None
        self.drain_followers(user)
        place = self.random.choice(places)
        life = self.random.choice(place.lives)
        user.client.session().trim(user.topics([life]), place.bookmark)
        life.trimmed[user.region] |= life.left[user.region] & place.passed
        life.left[user.region] -= place.passed
        # A trim takes about a second to reach every node.
        time.sleep(1.5)
        return life, place

    def renew(self, user: User) -> object:
        if self.is_split:
            return None
        old = self.lives.pop(self.random.randrange(len(self.lives)))
        user.client.delete_topic(old.name)
        self.settle()
        self.lives.append(self.create(old.name))
        self.settle()
        for other in (each for users in self.users.values() for each in users if old in each.known):
            with suppress(sennit.Refused):
                raise AssertionError(f"a deleted topic took {other.client.session().append(other.known[old], '-1')}")
            with suppress(sennit.ReadError):
                raise AssertionError(f"a deleted topic gave {list(other.client.session().read(other.known[old], start='oldest'))}")
        self.readers, self.groups = ([place for place in places if old not in place.lives] for places in (self.readers, self.groups))
        self.kafka_groups = [group for group in self.kafka_groups if old not in group.lives]
        self.followers = [each for each in self.followers if old not in each[0].lives]
        return old

    def split_or_heal(self, user: User) -> object:
        self.settle()
        self.cluster.fault(*(["heal"] if self.is_split else ["split", *REGIONS]))
        self.is_split = not self.is_split
        self.settle()
        return self.is_split

    def restart(self, user: User) -> object:
        self.cluster.kill([f"{user.region}-1"])
        self.cluster.fault("restart", f"{user.region}-1")
        self.admins[user.region].session().append(range(4), "")
        return None

    def run(self) -> list[str]:
        weights = {self.append: 30, self.repeat: 3, self.guard: 6, self.begin_a_reader: 6, self.read_on: 14, self.drain_followers: 3,
                   self.measure: 5, self.begin_a_group: 2, self.use_a_group: 12, self.update: 5, self.raise_a_count: 4, self.trim: 1,
                   self.renew: 1, self.split_or_heal: 1.5, self.restart: 0.4, self.use_a_kafka_group: 8}
        self.settle()
        with (self.cluster.folder / "trace").open("w", buffering=1) as trace:
            for number, step in enumerate(self.random.choices(list(weights), list(weights.values()), k=STEPS)):
                region, index = self.random.choice(REGIONS), self.random.randrange(3)
                try:
                    print(number, time.strftime("%T"), region, index, step.__name__, step(self.users[region][index]), file=trace)
                except (AssertionError, ValueError, KafkaException, sennit.SennitError) as error:
                    traceback.print_exc(file=trace)
                    return [f"step {number}, {step.__name__} in {region}: {error!r}"]
        print(f"  {STEPS} steps, {len(self.posts)} entries")
        return []


if __name__ == "__main__":
    shape = "--regions", ",".join(REGIONS), "--nodes", "1", "--lanes", "4", "--rtt", "10ms", "--direct"
    sys.exit(main(__doc__, lambda cluster, seed: Walk(cluster, seed).run(), *shape))
