"""Rivals move money under guards on several lanes, while lanes split, nodes fail, and the lanes of two lost nodes are overruled.

Usage: SENNIT_BINARY=... python overrules.py none|whole|old|empty never|early|late founding|added|epoch SEED

The first word is what the two nodes come back with. The second is when the lanes split: before their disks are copied, or after.
The third picks a lane that they must hold.
"""

import json
import re
import shutil
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count
from pathlib import Path
from random import Random
from typing import Any

import sennit
from cluster import Stuck
from deployment import Deployment

ACCOUNTS, FOUNDING, GROWN = list(range(18)), 3, 9
# None stands for a gap.
Log = list[sennit.Entry | None]


class Bank:
    def __init__(self, cluster: Deployment, seed: int) -> None:
        self.cluster, self.random, self.stop = cluster, Random(seed), threading.Event()
        self.acknowledged: dict[str, sennit.Stamp] = {}
        self.refused: set[str] = set()
        self.events: Counter[str] = Counter()

    def session(self, timeout: float = 4) -> sennit.Session:
        return sennit.connect(self.cluster.file, token=self.cluster.token, timeout=timeout).session()

    def send(self, session: sennit.Session, name: str, versions: dict[int, int], shards: list[int], **options: Any) -> None:
        try:
            self.acknowledged[name] = session.append(shards, json.dumps([name, versions]) + " " * 500, **options)
        except sennit.Refused as refusal:
            self.refused.add(name)
            self.events[type(refusal).__name__] += 1
        except sennit.OutcomeUnknown:
            self.events["unknown"] += 1

    def transfer(self, random: Random, teller: str) -> None:
        """Each transfer names how many came before it on each of its accounts."""
        client, bookmark, versions = sennit.connect(self.cluster.file, token=self.cluster.token, timeout=4), "beginning", Counter[int]()
        session = client.session()
        for number in count():
            if self.stop.wait(0.005):
                return
            try:
                with session.read(ACCOUNTS, start=bookmark) as reader:
                    got = [entry.shards for entry in reader if entry.data.startswith(b'["teller')]
                    bookmark = reader.bookmark
            except sennit.SennitError as error:
                self.events[type(error).__name__] += 1
                self.stop.wait(0.3)
                continue
            versions.update(shard for shards in got for shard in shards)
            shards, key = random.sample(ACCOUNTS, random.choice([2, 3, 4, 6])), random.choice([None, None, client.new_key()])
            self.send(session, f"{teller}.{number}", {shard: versions[shard] for shard in shards}, shards,
                      tag="balance", unless_changed=bookmark, idempotency_key=key)

    def post(self, random: Random, poster: str) -> None:
        numbers = count()
        while not self.stop.wait(0.1):
            with suppress(sennit.SennitError):
                session, until = self.session(), time.monotonic() + 3
                while time.monotonic() < until and not self.stop.wait(0.02):
                    self.send(session, f"{poster}.{next(numbers)}", {}, random.sample(ACCOUNTS, random.choice([1, 2, 3])))

    def admin(self, *order: object) -> None:
        if (done := self.cluster.run("admin", *order, "--yes")).returncode != 0:
            raise Stuck(f"admin {order}: {done.stderr.decode()}")

    def fail_a_node(self) -> None:
        node, (harm, cure) = self.random.choice(self.cluster.nodes()), self.random.choice([("kill", "restart"), ("pause", "resume")])
        time.sleep(self.random.uniform(0, 0.6))
        self.cluster.fault(harm, node)
        time.sleep(self.random.uniform(0.3, 2))
        self.cluster.fault(cure, node)
        self.cluster.await_health()

    def grow(self) -> None:
        with ThreadPoolExecutor(1) as pool:
            growing = pool.submit(self.admin, "grow", "--lanes", GROWN)
            self.fail_a_node()
            growing.result()

    def copy_disks(self) -> None:
        for node in self.cluster.nodes():
            self.cluster.fault("pause", node)
            shutil.copytree(self.cluster.disk(node), self.cluster.folder / "old" / node)
            self.cluster.fault("resume", node)
            self.cluster.await_health()

    def lose_nodes(self, disks: str, kind: str) -> None:
        status = self.cluster.status()
        lanes = status["epoch_lanes"] if kind == "epoch" else [it for it in status["lanes"] if (it["lane"] > FOUNDING) == (kind == "added")]
        lost = self.random.choice(lanes)["replicas"]
        for node in lost:
            self.cluster.processes[node].kill()
        self.cluster.kill(lost)
        for node in lost if disks != "whole" else ():
            shutil.rmtree(self.cluster.disk(node))
            if disks == "old":
                shutil.copytree(self.cluster.folder / "old" / node, self.cluster.disk(node))
        for node in lost[:1] if disks == "whole" else lost:
            self.cluster.fault("restart", node)
        time.sleep(6)
        deadline = time.monotonic() + 60
        if not any(it["waiting"] for kind in ("epoch_lanes", "lanes") for it in self.cluster.status()[kind]):
            raise Stuck("no lane waits, so this run shows nothing")
        while waiting := [it["lane"] for kind in ("epoch_lanes", "lanes") for it in self.cluster.status()[kind] if it["waiting"]]:
            if time.monotonic() > deadline:
                raise Stuck(f"lanes {waiting} still wait: {self.cluster.status()['problems']}")
            with ThreadPoolExecutor(len(waiting)) as pool:
                orders = pool.map(lambda lane: self.cluster.run("admin", "overrule", lane, "--yes", "--timeout", "10s"), waiting)
                print("  overruled", {lane: done.stderr.decode().partition("\n")[0] for lane, done in zip(waiting, orders, strict=True)})
            time.sleep(2)
        for node in lost[1:] if disks == "whole" else ():
            self.cluster.fault("restart", node)
        # A former member may have only the later part of a lane's log.
        for _ in range(3 if disks != "whole" else 0):
            if b"accept-loss" in self.cluster.run("status", "--wait", 4).stdout:
                self.admin("accept-loss")
        self.cluster.await_health()

    def replay(self, shard: int) -> Log:
        log: Log = []
        session, start = self.session(20), "beginning"
        while True:
            try:
                for entry in session.read(shard, start=start):
                    log.append(entry)  # noqa: PERF402
                return log
            except sennit.ReadError as error:
                if "a later stamp" in str(error):
                    print(f"  shard {shard} has no way on after {len(log)} entries: {str(error)[:45]}")
                    return [*log, None]
                if not (resume := re.search(r"the stamp (\S+)", str(error))):
                    raise
                log, start = [*log, None], sennit.Stamp(resume[1].rstrip(".,;"))

    def run(self, disks: str, when: str, kind: str) -> list[str]:
        with ThreadPoolExecutor(8) as pool:
            try:
                tasks = [pool.submit(self.transfer, Random(self.random.random()), f"teller{n}") for n in range(4)]
                tasks += [pool.submit(self.post, Random(self.random.random()), f"poster{n}") for n in range(2)]
                time.sleep(1)
                for step in [self.grow] * (when == "early") + [self.copy_disks] * (disks == "old") + [self.grow] * (when == "late"):
                    step()
                    time.sleep(1)
                for _ in range(6 if disks == "none" else 1):
                    self.fail_a_node()
                if disks != "none":
                    self.lose_nodes(disks, kind)
                time.sleep(3)
            finally:
                self.stop.set()
        problems = [repr(error) for task in tasks if (error := task.exception())]
        time.sleep(2)
        for shard in ACCOUNTS:
            self.session(20).append(shard, json.dumps([f"last.{shard}", {}]))
        logs = {shard: self.replay(shard) for shard in ACCOUNTS}
        print(f"  acknowledged {dict(Counter(name[:6] for name in self.acknowledged))}; {dict(self.events)}; "
              f"gaps on {[shard for shard, log in logs.items() if None in log]}")
        return [*problems, *self.judge(logs, may_lose=disks in ("old", "empty"))]

    def judge(self, logs: dict[int, Log], may_lose: bool) -> Iterator[str]:
        entries = {json.loads(entry.data)[0]: entry for log in logs.values() for entry in log if entry}
        yield from (f"{name} was refused, and is in the log" for name in self.refused & entries.keys())
        if not may_lose:
            yield from (f"shard {shard} has a gap, though nothing was lost" for shard, log in logs.items() if None in log)
            yield from (f"{name} is lost" for name, stamp in self.acknowledged.items() if name not in entries or entries[name].stamp != stamp)
        for shard, log in logs.items():
            bodies = [json.loads(entry.data) for entry in log if entry]
            had = {name for name, _ in bodies}
            if len(had) != len(bodies):
                yield f"shard {shard} has an entry twice"
            if f"last.{shard}" not in had:
                yield f"a reader of shard {shard} that does as its errors say misses an entry from after the loss"
            before_gap = log[:log.index(None)] if None in log else log
            missing = [entry.stamp for name, entry in entries.items() if shard in entry.shards and name not in had]
            if missing and (None not in log or any(entry and entry.stamp > min(missing) for entry in before_gap)):
                yield f"shard {shard} lacks {len(missing)} atomic entries from {min(missing)} on, with {log.count(None)} gaps and none before"
            claimed = [versions[str(shard)] for _, versions in bodies if versions]
            if claimed != (list(range(len(claimed))) if not may_lose else sorted(set(claimed))):
                yield f"two transfers rest on one balance of shard {shard}, or one on none: {claimed}"


def main(disks: str, when: str, kind: str, seed: str) -> int:
    folder = Path(tempfile.mkdtemp(prefix="sennit-audit-"))
    Deployment.excuses_slow_nodes = True
    with Deployment(folder / "cluster", {"east": 5}, "--lanes", FOUNDING, config="[tuning]\nreplicas = 2\n") as cluster:
        try:
            problems = Bank(cluster, int(seed)).run(disks, when, kind)
        except (Stuck, sennit.SennitError) as error:
            problems = [f"{error!r}"]
    problems += [f"{log.stem} panicked" for log in folder.glob("*/*.log") if b"panicked" in log.read_bytes()]
    for problem in problems[:30]:
        print("  BROKEN", problem[:1500])
    if not problems:
        shutil.rmtree(folder)
    print(f"{len(problems)} problems. The cluster is in {folder}" if problems else "Every check passed.")
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) == 5 else __doc__)
