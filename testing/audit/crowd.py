"""Many readers on one client, keyed HTTP batches, groups of two topics and deleted topics, among faults.

Usage: SENNIT_BINARY=... python crowd.py [SEED] [--outages]
"""

import argparse
import faulthandler
import http.client
import json
import shutil
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path
from random import Random
from typing import Any

import sennit
from cluster import Cluster, Unhealthy
from outages import Outages

SHARDS = list(range(24))
HOME, OTHER = "east", "far"
TOPICS = ["batches-a", "batches-b"]
# A group of each order, named after it, with its count of members. One of over 12 has a leader.
GROUPS = {"per-key": 14, "causal": 2}
# A name and a stamp.
Got = tuple[str, str]


@dataclass
class Reading:
    name: str
    shards: list[int]
    got: list[Got] = field(default_factory=list)
    # For each poll: entries that were acknowledged before it began, and how many the reader had when it ended.
    ends: list[tuple[list[Got], int]] = field(default_factory=list)


def got_of(entry: sennit.Entry) -> Got:
    return entry.data.partition(b" ")[0].decode(), str(entry.stamp)


@contextmanager
def passing_trouble() -> Iterator[None]:
    try:
        yield
    except (TimeoutError, sennit.OutcomeUnknown):
        pass
    except sennit.SennitError as error:
        if not error.retryable:
            raise


def suffer(cluster: Cluster, victims: list[str], random: Random) -> None:
    faults = [("kill", 1, 2), ("kill", 2, 2), ("kill", len(victims), 2), ("pause", 1, 3), ("pause", 2, 12),
              ("wipe", 1, 1), ("wipe", 2, 0), ("isolate", 1, 4), ("split", 0, 5), ("stop", 1, 1)]
    for fault, many, seconds in random.sample(faults, len(faults)):
        with cluster.troubled():
            time.sleep(2)
            nodes = random.sample(victims, many)
            print(" ", fault, *nodes, "at", time.strftime("%T"), flush=True)
            if fault in ("kill", "wipe"):
                cluster.kill(nodes)
            else:
                for node in nodes:
                    cluster.fault(fault, node)
            for region in ("central", OTHER) if fault == "split" else ():
                cluster.fault("split", HOME, region)
            time.sleep(seconds)
            if fault in ("split", "isolate"):
                cluster.fault("heal")
            else:
                for node in nodes:
                    cluster.fault("resume" if fault == "pause" else "restart", node, *["--wipe"] * (fault == "wipe"))
        try:
            cluster.await_health()
        except Unhealthy as unhealthy:
            # The replays that follow may fail too, before any problem is printed.
            print(unhealthy)
            raise


class Crowd:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.seed = cluster, seed
        self.clients = {region: sennit.connect(cluster.file, region=region, timeout=4) for region in (HOME, OTHER)}
        self.nodes = {node["name"]: node["http"] for node in cluster.status()["nodes"] if node["region"] == HOME}
        self.stop, self.give_up = threading.Event(), threading.Event()
        self.acknowledged: list[Got] = []
        self.refused: set[str] = set()
        self.newest: dict[int, Got] = {}
        self.batches: list[list[tuple[str, Got]]] = []
        self.partial: list[Got] = []
        self.complaints: list[str] = []
        self.events: Counter[str] = Counter()

    def write(self, random: Random, name: str, region: str) -> None:
        session = self.clients[region].session()
        for number in count():
            if self.stop.wait(0.01):
                return
            shards = random.sample(SHARDS, random.choice([1, 1, 1, 3]))
            # The largest overrun a subscription's window.
            size = random.choices([10, 4_000, 300_000], [900, 98, 2])[0]
            label = f"{name}-{number}"
            try:
                got = label, str(session.append(shards, label.encode() + b" " + random.randbytes(size)))
            except sennit.Refused:
                self.refused.add(label)
            except sennit.OutcomeUnknown:
                self.events["unknown appends"] += 1
            else:
                self.acknowledged.append(got)
                if region == HOME:
                    self.newest.update(dict.fromkeys(shards, got))

    def read(self, random: Random, reading: Reading, kind: str) -> None:
        """Ends once it has had the last entry of each of its shards."""
        bookmark, left = "beginning", {f"last-{shard}" for shard in reading.shards}
        while left and not self.give_up.is_set():
            owed = [self.newest[shard] for shard in reading.shards if shard in self.newest]
            try:
                reader = self.clients[HOME].session().read(reading.shards, start=bookmark, follow=kind != "poll")
            except sennit.ReadError as error:
                if not error.retryable:
                    raise
                continue
            with reader:
                while left and not self.give_up.is_set():
                    try:
                        batch = [got_of(entry) for entry in reader.batch(1)]
                    except TimeoutError:
                        continue
                    except sennit.ReadError as error:
                        if kind != "poll" or not error.retryable:
                            raise
                        continue
                    reading.got += batch
                    left -= {name for name, _ in batch}
                    if not batch:
                        reading.ends.append((owed, len(reading.got)))
                        break
                    if kind == "laggard" and random.random() < 0.01:
                        self.stop.wait(random.uniform(0.2, 12))
                    if kind == "reopener" and random.random() < 0.03:
                        break
                bookmark = reader.bookmark
            time.sleep(random.uniform(0, 0.3))

    def post(self, random: Random, path: str, body: str = "", key: str = "", patience: float = 15) -> tuple[int, Any]:
        address = random.choice(list(self.nodes.values()))
        with suppress(OSError, http.client.HTTPException), closing(http.client.HTTPConnection(address, timeout=patience)) as link:
            link.request("POST", path, body, {"Idempotency-Key": key} if key else {})
            response = link.getresponse()
            return response.status, json.load(response)
        return 0, {}

    def send_batches(self, random: Random, name: str) -> None:
        for number in count():
            if self.stop.wait(0.1):
                return
            if not (key := self.post(random, "/v1/keys")[1].get("key")):
                continue
            size = random.choice([1, 8, 40, 400])
            entries = [{"key": str(random.randrange(30)), "data": f"{name}-{number}-{index}"} for index in range(size)]
            owed, topic = random.choice([1, 2]), random.choice(TOPICS)
            while owed and not self.give_up.wait(0.05):
                patience = random.choice([0.003, 0.02, 0.5, 15])
                status, answer = self.post(random, f"/v1/append/batch?topic={topic}", json.dumps(entries), key, patience)
                self.events[f"batch status {status}"] += 1
                assert status in (0, 200) or answer["outcome"] == "unknown" and answer["retryable"], answer
                stamped = [(entry["key"], (entry["data"], stamp)) for entry, stamp in zip(entries, answer.get("stamps", []), strict=False) if stamp]
                if status == 200:
                    assert len(stamped) == size, answer
                    self.batches.append(stamped)
                    owed -= 1
                else:
                    self.partial += [got for _, got in stamped]

    def batch_shards(self, region: str) -> list[Any]:
        return [shard for name in TOPICS for shard in self.clients[region].topic(name).shards]

    def consume(self, random: Random, group: Any) -> None:
        """Commits the names of its entries as results. Now and then it leaves, and joins again."""
        client = self.clients[HOME]
        while not self.give_up.wait(0.1):
            with passing_trouble(), client.session().join_group(group, map(client.topic, TOPICS), order=group) as member:
                while not self.give_up.is_set() and (self.stop.is_set() or random.random() > 0.005):
                    with passing_trouble():
                        if batch := member.batch(1):
                            member.commit_with(client.topic(group), b" ".join(entry.data for entry in batch))

    def renew_a_topic(self, random: Random) -> None:
        """Creates a name again and again. Each time, the topic must have its own entries and no earlier one."""
        client = self.clients[HOME]
        for life in count():
            acknowledged, got = set(), None
            while got is None and not self.stop.wait(0.3):
                with suppress(sennit.SennitError):
                    topic = client.create_topic("renewed", 1 + life % 3)
                    for _ in range(3):
                        name = f"{life}-{random.random()}"
                        acknowledged.add((name, str(client.session().append(topic, name, key=name))))
                    got = {got_of(entry) for entry in client.session().read(topic)}
            if got is None:
                return
            self.events["lives of a topic"] += 1
            if acknowledged - got or not all(name.startswith(f"{life}-") for name, _ in got):
                self.complaints.append(f"life {life} of a topic was given {acknowledged}, and has {got}")
            while not self.stop.wait(0.3):
                with passing_trouble():
                    with suppress(sennit.UnknownTopic):
                        client.delete_topic("renewed")
                    break

    def run(self) -> list[str]:
        random, client = Random(self.seed), self.clients[HOME]
        for name in TOPICS:
            client.create_topic(name, 8)
        for name in GROUPS:
            client.create_topic(name, 1)
        kinds = ["tail", "tail", "laggard", "reopener", "poll"] * 12
        readings = [Reading(f"{kind}-{n}", random.sample(SHARDS, random.choice([1, 2, 6, 24]))) for n, kind in enumerate(kinds)]
        with ThreadPoolExecutor(120) as pool:
            def start(work: Callable[..., None], *arguments: object) -> Any:
                return pool.submit(work, Random(random.random()), *arguments)

            try:
                writers = [start(self.write, f"{region}{n}", region) for region in self.clients for n in range(3)]
                writers += [start(self.send_batches, f"batch{n}") for n in range(6)]
                writers += [start(self.renew_a_topic)]
                members = [start(self.consume, group) for group, size in GROUPS.items() for _ in range(size)]
                readers = [start(self.read, reading, kind) for reading, kind in zip(readings, kinds, strict=True)]
                try:
                    suffer(self.cluster, list(self.nodes), random)
                except Unhealthy as unhealthy:
                    self.complaints.append(f"not healthy a minute after the last fault: {str(unhealthy).rpartition('not healthy')[2]}")
                self.stop.set()
                problems = [f"a writer failed: {error!r}" for writer in writers if (error := writer.exception(60))]
                self.settle()
                deadline = time.monotonic() + 60
                while time.monotonic() < deadline and not (all(reader.done() for reader in readers) and not any(self.judge_groups())):
                    time.sleep(2)
            finally:
                self.stop.set()
                self.give_up.set()
        problems += [f"{reading.name} failed: {error!r}" for reading, reader in zip(readings, readers, strict=True) if (error := reader.exception())]
        problems += [f"a member failed: {error!r}" for member in members if (error := member.exception())]
        print(f"  {len(self.acknowledged)} appends, {sum(len(each.got) for each in readings)} deliveries, "
              f"{sum(len(each.ends) for each in readings)} polls, {len({got for each in self.batches for got in each})} entries in batches, "
              f"{len(self.partial)} stamps in errors; {dict(self.events)}")
        return [*self.complaints, *problems, *self.judge_groups(), *self.judge_appends(), *self.judge_readers(readings)]

    def settle(self) -> None:
        """Ends each shard with an entry that follows all others, and waits until both regions have those."""
        time.sleep(3)
        home, other = (self.clients[region].session() for region in (HOME, OTHER))
        for _ in other.read(SHARDS):
            pass
        home.follow(other.context)
        for _ in home.read(self.batch_shards(HOME)):
            pass
        for shard in SHARDS:
            home.append(shard, f"last-{shard}")
        other.follow(home.context)

    def judge_readers(self, readings: list[Reading]) -> Iterator[str]:
        fresh = sennit.connect(self.cluster.file, region=HOME)
        replay = [(got_of(entry), set(entry.shards)) for entry in fresh.session().read(SHARDS)]
        for reading in readings:
            due = [got for got, shards in replay if not shards.isdisjoint(reading.shards)]
            if reading.got != due:
                at = next((n for n, (a, b) in enumerate(zip(reading.got, due, strict=False)) if a != b), min(len(due), len(reading.got)))
                yield f"{reading.name} of {reading.shards}, at {at} of {len(due)}: {reading.got[at:at + 3]} for {due[at:at + 3]}"
            places = {got: n for n, got in enumerate(reading.got)}
            for owed, had in reading.ends:
                yield from (f"{reading.name} ended before {got}" for got in owed if places.get(got, had) >= had)

    def judge_groups(self) -> Iterator[str]:
        client = self.clients[HOME]
        shard_of = {entry.data: entry.shards[0] for entry in client.session().read(self.batch_shards(HOME))}
        for group in GROUPS:
            done = [name for entry in client.session().read(client.topic(group)) for name in entry.data.split()]
            due = list(shard_of)
            if group == "per-key":
                done, due = (sorted(names, key=lambda name: str(shard_of.get(name))) for names in (done, due))
            if done != due:
                yield f"the {group} group's results differ from the log: {len(done)} of {len(due)} entries, {len(set(done))} distinct"

    def judge_appends(self) -> Iterator[str]:
        for region, client in self.clients.items():
            replay = [got_of(entry) for entry in client.session().read(SHARDS)]
            replay += [got_of(entry) for entry in client.session().read(self.batch_shards(region))]
            names, places = Counter(name for name, _ in replay), {got: n for n, got in enumerate(replay)}
            yield from (f"{region} has {name} {times} times" for name, times in names.items() if times > 1)
            yield from (f"{region} has {name}, which was refused" for name in self.refused & names.keys())
            owed = [*self.acknowledged, *self.partial, *(got for batch in self.batches for _, got in batch)]
            yield from (f"{region} lacks {got}" for got in owed if got not in places)
            for batch in self.batches:
                last: dict[str, int] = {}
                for key, got in batch:
                    if got in places:
                        if places[got] < last.get(key, 0):
                            yield f"{region} has {got} before an earlier entry of its key"
                        last[key] = places[got]


def main(description: str | None, run: Callable[[Cluster, int], list[str]], *dev_options: str) -> int:
    """Runs a script on a new cluster, prints its problems, and gives the exit status."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("seed", type=int, nargs="?", default=1)
    parser.add_argument("--outages", action="store_true", help="make kills power cuts, and keep history in an S3 bucket that fails")
    options = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="sennit-audit-"))
    # A run takes under five minutes, so this shows where one has hung.
    faulthandler.dump_traceback_later(500)
    # Nothing here is timed.
    Cluster.excuses_slow_nodes = True
    with Outages(folder, options.seed, *dev_options) if options.outages else Cluster(folder, *dev_options) as cluster:
        problems = run(cluster, options.seed)
    problems += [f"{log.parent.name} panicked" for log in folder.glob("*/node.log") if b"panicked" in log.read_bytes()]
    for problem in problems[:30]:
        print("  BROKEN", problem[:3000])
    if not problems:
        shutil.rmtree(folder)
    print(f"{len(problems)} problems. The cluster is in {folder}" if problems else "Every check passed.")
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main(__doc__, lambda cluster, seed: Crowd(cluster, seed).run()))
