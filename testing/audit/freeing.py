"""A topic that is kept for ever shares a bucket's objects with topics that are trimmed, expire and are deleted, while lanes split and nodes die.

Usage: SENNIT_BINARY=... python freeing.py REGIONS SEED

Every way to read what is left must give the same, before the objects are rewritten, after that, and after a restore.
"""

import shutil
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from random import Random

import sennit
from cluster import REGIONS, Stuck
from confluent_kafka import TopicPartition
from deployment import Deployment
from kafka_clients import new_consumer
from raises import difference

CONFIG = '[storage]\nlocal_bytes = "2MiB"\ncache_bytes = "256KiB"\ncompact_after = "2s"\n[tuning]\nupload_after = "1s"\n'
SHARDS, ROUNDS = 4, 6
LEFT = ["kept", "trimmed"]


def payload(random: Random, name: str) -> bytes:
    size = random.choices([0, 300, 5_000, 400_000], [20, 60, 19, 0.3])[0]
    fillers = [random.randbytes(size), bytes(size), (b'{"sold": 1}' * size)[:size], random.randbytes(size // 3) + bytes(size)]
    return f"{name} ".encode() + random.choice(fillers)


def names(entries: list[sennit.Entry] | sennit.Reader) -> list[bytes]:
    return [entry.data.partition(b" ")[0] for entry in entries]


class Freeing:
    def __init__(self, cluster: Deployment, regions: list[str], seed: int) -> None:
        self.cluster, self.random, self.bucket = cluster, Random(seed), cluster.folder.with_name("bucket")
        self.clients = [sennit.connect(cluster.file, region=region, token=cluster.token) for region in regions]
        self.sent: dict[bytes, bytes] = {}
        # What each shard of a topic has had in the first region, and how much of that it has trimmed.
        self.logs = {(name, number): list[sennit.Entry]() for name in LEFT for number in range(SHARDS)}
        self.cuts = dict.fromkeys(self.logs, 0)
        self.bookmarks: dict[tuple[str, int], dict[int, str]] = {key: {0: "beginning"} for key in self.logs}

    def bucket_bytes(self) -> int:
        return sum(path.stat().st_size for path in self.bucket.rglob("*") if path.is_file())

    def write(self, turn: int) -> Iterator[str]:
        pending, owed = [], set()
        for client in self.clients:
            session, topics = client.session(), {name: client.topic(name) for name in (*LEFT, "expiring", f"doomed-{turn}")}
            for _ in range(3000 // len(self.clients)):
                chosen = set(self.random.choices(list(topics), [1, 2, 3, 4], k=self.random.choice([1] * 9 + [3])))
                data = payload(self.random, name := str(len(self.sent)))
                self.sent[name.encode()] = data
                owed |= {name.encode()} if chosen & set(LEFT) else set()
                pending.append(session.submit([topics[it].shard(self.random.randrange(SHARDS)) for it in sorted(chosen)], data))
                time.sleep(0.001)
            for each in pending:
                each.result()
            self.clients[0].session().follow(session.context)
        for key, log in self.logs.items():
            shard = self.clients[0].topic(key[0]).shard(key[1])
            with self.clients[0].session().read(shard, start=self.bookmarks[key][len(log)]) as reader:
                for entry in reader:
                    log.append(entry)
                    owed.discard(*names([entry]))
                    if self.random.random() < 0.02:
                        self.bookmarks[key][len(log)] = reader.bookmark
                self.bookmarks[key][len(log)] = reader.bookmark
        if owed:
            yield f"{len(owed)} acknowledged entries were never read"

    def trim(self) -> None:
        for key in (key for key in self.logs if key[0] == "trimmed"):
            self.cuts[key] = self.random.choice([at for at in self.bookmarks[key] if at and at >= self.cuts[key]])
            self.clients[0].session().trim(self.clients[0].topic(key[0]).shard(key[1]), self.bookmarks[key][self.cuts[key]])

    def judge(self, cluster: Deployment, when: str) -> Iterator[str]:
        client = sennit.connect(cluster.file, region=REGIONS[0], token=cluster.token)
        # A restore may interleave two regions' entries in another way.
        has_same_order = cluster is self.cluster or len(self.clients) == 1
        with new_consumer(cluster, REGIONS[0]) as consumer:
            base = consumer.get_watermark_offsets(TopicPartition("kept", 0), 30)[0]
            for (name, number), log in self.logs.items():
                who, cut, shard = f"{when}, {name}/{number}", self.cuts[name, number], client.topic(name).shard(number)
                got = list(client.session().read(shard, start="oldest" if has_same_order else "remains"))
                yield from difference(who, *(names(it) if has_same_order else sorted(names(it)) for it in (got, log[cut:])))
                if any(entry.data != self.sent[names([entry])[0]] for entry in got):
                    yield f"{who} has other bytes than were sent"
                low, high = consumer.get_watermark_offsets(TopicPartition(name, number), 30)
                if high - base != len(log) or (has_same_order and low - base != cut):
                    yield f"{who} spans the offsets {low - base} to {high - base}, and not {cut} to {len(log)}"
                if not has_same_order or cut == len(log):
                    continue
                at = self.random.randrange(cut, len(log))
                yield from difference(f"{who}, the last", names(client.session().read(shard, last=len(log) - at)), names(log[at:]))
                if log[at].origin == REGIONS[0]:
                    yield from difference(f"{who}, from a stamp", names(client.session().read(shard, start=log[at].stamp)), names(log[at:]))
                due = {names([entry])[0] for entry in log[cut:] if entry.time >= log[at].time}
                if not cut and due - set(names(client.session().read(shard, start=log[at].time))):
                    yield f"{who}, from a time, skips entries"
                consumer.assign([TopicPartition(name, number, base + at)])
                record = consumer.poll(30)
                if not record or record.error() or (record.offset(), record.value()) != (base + at, log[at].data):
                    yield f"{who} does not give its entry at offset {at}: {record and (record.error(), record.offset() - base)}"
                consumer.unassign()
                time_ms = round(log[at].time.timestamp() * 1000)
                first = next(n for n in range(cut, at + 1) if round(log[n].time.timestamp() * 1000) >= time_ms)
                [found] = consumer.offsets_for_times([TopicPartition(name, number, time_ms)], 30)
                if found.offset - base != first:
                    yield f"{who} gives {found} for the time of offset {first}"
                at = self.random.choice([at for at in self.bookmarks[name, number] if at >= cut])
                if cluster is self.cluster:
                    got = list(client.session().read(shard, start=self.bookmarks[name, number][at]))
                    yield from difference(f"{who}, from a bookmark", names(got), names(log[at:]))

    def fail_a_node(self) -> None:
        node = self.random.choice(self.cluster.nodes(REGIONS[0]))
        self.cluster.fault("restart", node, *self.random.choice([[], [], ["--wipe"]]))
        self.cluster.await_health()

    def run(self) -> Iterator[str]:
        home = self.clients[0]
        for name in (*LEFT, "expiring", *(f"doomed-{turn}" for turn in range(ROUNDS))):
            home.create_topic(name, SHARDS, retain="6s" if name == "expiring" else "forever")
        home.session().append(0, "")
        time.sleep(2)
        for turn in range(ROUNDS):
            yield from self.write(turn)
            if turn % 2 and (done := self.cluster.run("admin", "grow", "--lanes", turn + 2, "--yes")).returncode != 0:
                raise Stuck(done.stderr.decode())
            self.trim()
            time.sleep(2)
            home.delete_topic(f"doomed-{turn}")
            self.fail_a_node()
            yield from self.judge(self.cluster, f"in round {turn}")
            print(f"  round {turn}: {self.bucket_bytes() >> 10} KiB in the bucket", flush=True)
        deadline = time.monotonic() + 100
        while time.monotonic() < deadline:
            time.sleep(self.random.uniform(5, 25))
            self.fail_a_node()
            yield from self.judge(self.cluster, "while objects are freed")
            print(f"  {self.bucket_bytes() >> 10} KiB in the bucket", flush=True)
        for node in self.cluster.nodes():
            self.cluster.fault("kill", node)
        (bucket := self.bucket.with_name("restored.bucket")).mkdir()
        source = "--from", self.bucket, "--source", REGIONS[0], "--bucket", bucket
        with Deployment(bucket.with_name("restored"), dict.fromkeys(REGIONS[:len(self.clients)], 1), restore=source) as restored:
            yield from self.judge(restored, "restored")


def main(count: int, seed: int) -> int:
    folder, regions, problems = Path(tempfile.mkdtemp(prefix="sennit-audit-")), REGIONS[:count], list[str]()
    (folder / "bucket").mkdir()
    Deployment.excuses_slow_nodes = True
    with Deployment(folder / "cluster", dict.fromkeys(regions, 3), "--lanes", 2, "--bucket", folder / "bucket", config=CONFIG) as cluster:
        for problem in Freeing(cluster, regions, seed).run():
            print("  BROKEN", problem[:1500], flush=True)
            problems.append(problem)
    problems += [f"{log.stem} panicked" for log in folder.glob("*/*.log") if b"panicked" in log.read_bytes()]
    if not problems:
        shutil.rmtree(folder)
    print(f"{len(problems)} problems, such as: {problems[-1]}. The cluster is in {folder}" if problems else "Every check passed.")
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main(*map(int, sys.argv[1:])) if len(sys.argv) == 3 else __doc__)
