"""Two regions keep raising topics' counts of shards among faults, under every use of a key, while groups are steered.

Usage: SENNIT_BINARY=... python raises.py [SEED] [--outages]
"""

import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from functools import cache
from itertools import count
from operator import itemgetter
from random import Random
from typing import Any, NamedTuple

import sennit
from cluster import REGIONS, Cluster, Unhealthy
from crowd import HOME, OTHER, main, passing_trouble, suffer

TOPICS = [f"raised-{number}" for number in range(10)]
KEYS = [f"key-{number}" for number in range(8)]
MAX_SHARDS = 128
# Each group's topics. Its results go to a topic of its own name.
GROUPS = {"plain": TOPICS, "moved": TOPICS[:3], "rewound": TOPICS[:1]}
# So many idempotency keys and tags in so few lanes make states that a node must fetch before it joins.
LANES, OLD_KEYS = 5, 250_000


class Post(NamedTuple):
    """An entry's data. Each author numbers its posts in the order that they are owed."""

    topic: str
    key: str
    author: str
    number: int

    def __str__(self) -> str:
        return "/".join(map(str, self))


@cache
def parse(data: bytes) -> Post:
    topic, key, author, number = data.decode().split("/")
    return Post(topic, key, author, int(number))


def difference(who: str, got: Sequence[object], due: Sequence[object]) -> Iterator[str]:
    if got != due:
        at = next((n for n, (a, b) in enumerate(zip(got, due, strict=False)) if a != b), min(len(got), len(due)))
        yield f"{who} has {len(got)} of {len(due)}, and at {at} {got[at:at + 2]} for {due[at:at + 2]}"


class User:
    """A client that keeps each topic as it was before any raise."""

    def __init__(self, cluster: Cluster, region: str, seed: float) -> None:
        self.region, self.random = region, Random(seed)
        self.client = sennit.connect(cluster.file, region=region, timeout=4)
        self.topics = {name: self.client.topic(name) for name in TOPICS}
        self.session = self.client.session()

    def draw(self, author: str, number: int) -> Post:
        return Post(self.random.choice(TOPICS), self.random.choice(KEYS), author, number)

    def submit(self, post: Post, **options: Any) -> sennit.Pending:
        return self.session.submit(self.topics[post.topic], str(post), key=post.key, **options)


class Raises:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.random = cluster, Random(seed)
        self.clients = {region: sennit.connect(cluster.file, region=region) for region in REGIONS}
        self.stop, self.give_up = threading.Event(), threading.Event()
        self.acknowledged: dict[Post, str] = {}
        self.committed: set[Post] = set()
        self.refused: set[Post] = set()
        self.skipped: set[Post] = set()
        self.results_before_reset = 0
        self.tails: dict[tuple[str, str, str | None], list[Post]] = {}
        self.counts = dict.fromkeys(TOPICS, 1)
        self.complaints: list[str] = []
        self.events: Counter[str] = Counter()

    def raise_counts(self, user: User) -> None:
        while not self.stop.wait(user.random.uniform(1, 6)):
            name = user.random.choice(TOPICS)
            try:
                shards = len(user.client.describe_topic(name).shards) * user.random.choice([2, 2, 2, 3])
                if shards <= MAX_SHARDS:
                    user.client.resize_topic(name, shards)
                    self.counts[name] = max(self.counts[name], shards)
                    self.events["raises"] += 1
            except ValueError as error:
                # That is right only if the other region has raised it meanwhile.
                present = len(self.clients[user.region].describe_topic(name).shards)
                if "can only be raised to a multiple" not in str(error) or shards % present == 0:
                    raise
                self.events["overtaken raises"] += 1
            except sennit.SennitError as error:
                self.events[f"raises that met {type(error).__name__}"] += 1

    def pipeline(self, user: User, author: str) -> None:
        numbers = count()
        while not self.stop.is_set():
            pending = {}
            for post in (user.draw(author, next(numbers)) for _ in range(200)):
                time.sleep(0.002)
                try:
                    pending[post] = user.submit(post)
                except sennit.Refused:
                    self.refused.add(post)
                    break
            for post, outcome in pending.items():
                try:
                    self.acknowledged[post] = str(outcome.result())
                except sennit.Refused:
                    self.refused.add(post)
                except sennit.OutcomeUnknown:
                    self.events["unknown appends"] += 1

    def take_turns(self, user: User, partner: User) -> None:
        """Two clients are one author. Each append is followed by a repeat of an earlier one."""
        keys: dict[Post, str] = {}
        while not self.stop.is_set():
            post = user.draw("turns", len(keys))
            with passing_trouble():
                keys[post] = user.client.new_key()
                for each in post, user.random.choice(list(keys)):
                    while not self.give_up.wait(0.01):
                        with suppress(sennit.OutcomeUnknown):
                            stamp = str(user.random.choice([user, partner]).submit(each, idempotency_key=keys[each]).result())
                            if self.acknowledged.setdefault(each, stamp) != stamp:
                                self.complaints.append(f"a repeat of {each} got another stamp")
                            break

    def write_numbers(self, user: User) -> None:
        """A named writer, which often opens again with appends in flight, and repeats those that were not committed."""
        numbers, doubtful = count(1), list[Post]()
        while (doubtful or not self.stop.is_set()) and not self.give_up.wait(0.05):
            with passing_trouble(), suppress(sennit.Refused):
                writer = user.client.writer("named")
                self.committed |= {post for post in doubtful if writer.was_committed(post.number, user.topics[post.topic].key(post.key))}
                doubtful = [post for post in doubtful if post not in self.committed]
                if not doubtful and not self.stop.is_set():
                    doubtful = [user.draw("named", next(numbers)) for _ in range(20)]
                pending = {post: writer.submit(post.number, user.topics[post.topic], str(post), key=post.key) for post in doubtful}
                for post in doubtful[:user.random.choice([0, 1, 20])]:
                    self.acknowledged[post] = str(pending[post].result())

    def count_up(self, user: User) -> None:
        """Rivals append the next number under a guard, so each number must appear once."""
        bookmarks, seen = dict.fromkeys(TOPICS, "beginning"), Counter[str]()
        while not self.stop.wait(0.01):
            read, written = user.random.choices(TOPICS, k=2)
            with passing_trouble(), suppress(sennit.Conflict):
                with user.session.read(user.topics[read].key("counter"), start=bookmarks[read]) as reader:
                    seen[read] += sum(entry.key == b"counter" for entry in reader)
                    bookmarks[read] = reader.bookmark
                if bookmarks[written] != "beginning":
                    post = Post(written, "counter", "rivals", seen[written])
                    self.acknowledged[post] = str(user.submit(post, tag="counter", unless_changed=bookmarks[written]).result())

    def tail(self, user: User, name: str, key: str | None) -> None:
        got = self.tails[user.region, name, key] = []
        topic, bookmark = user.topics[name], "beginning"
        while not self.give_up.is_set():
            with passing_trouble(), user.client.session().read(topic.key(key) if key else topic, start=bookmark, follow=True) as reader:
                while not self.give_up.wait(0.05) and user.random.random() > 0.01:
                    with suppress(TimeoutError):
                        got += [post for entry in reader.batch(1) if key in (None, (post := parse(entry.data)).key)]
                        bookmark = reader.bookmark
            self.stop.wait(user.random.uniform(0, 8))

    def consume(self, user: User, group: str) -> None:
        while not self.give_up.wait(0.1):
            with passing_trouble(), user.client.session().join_group(group, [user.topics[name] for name in GROUPS[group]], order="per-key") as member:
                results = user.client.topic(group)
                while not self.give_up.is_set() and (self.stop.is_set() or user.random.random() > 0.002):
                    with passing_trouble():
                        if batch := member.batch(1):
                            member.commit_with(results, b" ".join(entry.data for entry in batch))

    def move_and_skip(self, user: User) -> None:
        for number in count():
            if self.stop.wait(user.random.uniform(0, 4)):
                return
            post = user.draw(f"skipper-{user.region}", number)._replace(topic=TOPICS[0])
            with passing_trouble(), suppress(sennit.GroupError, sennit.Refused):
                if number % 4 == 3:
                    user.client.move_group("moved")
                    self.events["moves"] += 1
                self.skipped.add(post)
                self.events["skips"] += user.client.skip_entry("moved", user.submit(post).result())

    def rewind(self, user: User) -> None:
        while not self.stop.wait(user.random.uniform(2, 10)):
            with passing_trouble(), suppress(sennit.GroupError):
                before = len(self.results("rewound"))
                user.client.reset_group("rewound", "beginning")
                self.results_before_reset = before
                self.events["resets"] += 1

    def results(self, group: str) -> list[Post]:
        client = self.clients[HOME]
        return [parse(data) for entry in client.session().read(client.topic(group)) for data in entry.data.split()]

    def use_old_keys(self) -> list[str]:
        session = self.clients[HOME].session()
        stamps: list[str] = []
        for first in range(0, OLD_KEYS, 2_000):
            pending = [session.submit(n % LANES, "", idempotency_key=f"undated:{n}", tag=[f"a{n}", f"b{n}"]) for n in range(first, first + 2_000)]
            stamps += [str(each.result()) for each in pending]
        return stamps

    def await_backlogs(self) -> None:
        for origin in self.clients.values():
            session = origin.session()
            for name in TOPICS:
                list(session.read(origin.topic(name)))
            session.append(0, "")
            for client in self.clients.values():
                client.session().follow(session.context)

    def run(self) -> list[str]:
        def user(region: str = HOME) -> User:
            return User(self.cluster, region, self.random.random())

        def failures(tasks: list[tuple[str, Future[None]]]) -> list[str]:
            return [f"{name} failed: {error!r}" for name, task in tasks if (error := task.exception(60))]

        def start(work: Callable[..., None], *arguments: object) -> tuple[str, Future[None]]:
            return work.__name__, pool.submit(work, *arguments)

        for name in (*TOPICS, *GROUPS):
            self.clients[HOME].create_topic(name, 1)
        old_stamps = self.use_old_keys()
        self.await_backlogs()
        with ThreadPoolExecutor(80) as pool:
            try:
                readers = [start(self.tail, each, name, key) for each in (user(), user(OTHER)) for name in TOPICS for key in (None, KEYS[0])]
                readers += [start(self.consume, user(), group) for group in ["plain"] * 4 + ["rewound"] * 2]
                readers += [start(self.consume, user(region), "moved") for region in (HOME, OTHER) * 2]
                writers = [start(self.pipeline, user(region), f"{region}{n}") for n, region in enumerate((HOME, HOME, OTHER))]
                writers += [start(self.take_turns, user(), user()), start(self.write_numbers, user())]
                writers += [start(self.count_up, user()) for _ in range(3)]
                writers += [start(self.raise_counts, user(region)) for region in (HOME, OTHER)]
                writers += [start(self.rewind, user()), *(start(self.move_and_skip, user(region)) for region in (HOME, OTHER))]
                try:
                    suffer(self.cluster, [node["name"] for node in self.cluster.status()["nodes"] if node["region"] == HOME], self.random)
                except Unhealthy as unhealthy:
                    self.complaints.append(str(unhealthy))
                self.stop.set()
                self.complaints += failures(writers)
                time.sleep(3)
                self.await_backlogs()
                logs = {region: self.replay(region) for region in REGIONS}
                deadline = time.monotonic() + 60
                while time.monotonic() < deadline and any(self.judge_readers(logs)):
                    time.sleep(2)
            finally:
                self.stop.set()
                self.give_up.set()
        if self.use_old_keys() != old_stamps:
            self.complaints.append("an old idempotency key got another stamp")
        print(f"  acknowledged {dict(Counter(post.author for post in self.acknowledged))}, refused {len(self.refused)}; "
              f"counts {list(self.counts.values())}; {dict(self.events)}")
        judged = (problem for region, log in logs.items() for problem in self.judge_log(region, log))
        return [*self.complaints, *failures(readers), *self.judge_readers(logs), *judged]

    def replay(self, region: str) -> list[tuple[Post, str]]:
        client = sennit.connect(self.cluster.file, region=region)
        topics = [client.describe_topic(name) for name in TOPICS]
        self.complaints += [f"{region} has lost a raise of {each.name}" for each in topics if len(each.shards) < self.counts[each.name]]
        return [(parse(entry.data), str(entry.stamp)) for topic in topics for entry in client.session().read(topic)]

    def judge_readers(self, logs: dict[str, list[tuple[Post, str]]]) -> Iterator[str]:
        for (region, name, key), got in self.tails.items():
            due = [post for post, _ in logs[region] if post.topic == name and key in (None, post.key)]
            yield from difference(f"the tail of {name}, key {key}, in {region}", got, due)
        for group, topics in GROUPS.items():
            done, due = self.results(group), [post for post, _ in logs[HOME] if post.topic in topics]
            if group == "moved":
                done, due = ([post for post in posts if post not in self.skipped] for posts in (done, due))
            if group == "rewound":
                # Each post's last result, which must follow the last reset.
                done = list(dict.fromkeys(reversed(done[self.results_before_reset:])))[::-1]
            # Regions may differ on the order of two authors.
            fields = 3 if group == "moved" else 2
            done, due = (sorted(posts, key=itemgetter(slice(fields))) for posts in (done, due))
            yield from difference(f"the {group} group", done, due)

    def judge_log(self, region: str, log: list[tuple[Post, str]]) -> Iterator[str]:
        stamps = dict(log)
        yield from (f"{region} has {post} {times} times" for post, times in Counter(post for post, _ in log).items() if times > 1)
        yield from (f"{region} has {post}, which was refused" for post in self.refused & stamps.keys())
        yield from (f"{region} lacks {post} at {stamp}" for post, stamp in self.acknowledged.items() if stamps.get(post) != stamp)
        yield from (f"{region} lacks {post}, which was called committed" for post in self.committed - stamps.keys())
        last: dict[tuple[str, str, str], int] = {}
        for post, _ in log:
            if post in self.acknowledged:
                if post.number < last.get(post[:3], 0):
                    yield f"{region} has {post} after number {last[post[:3]]}"
                last[post[:3]] = post.number


if __name__ == "__main__":
    sys.exit(main(__doc__, lambda cluster, seed: Raises(cluster, seed).run(), "--lanes", str(LANES)))
