"""Text that retention soon takes, half of it on one hot shard, while the power is cut in the middle of an index and nodes are starved of CPU.

Usage: SENNIT_BINARY=... python churn.py roomy|small|weak SEED

With `small`, the disks are too small for the log unless it is compacted, and a flood then fills them.
With `weak`, there are five nodes, and each fault comes as a slow node's weight rises.
"""

import multiprocessing
import os
import re
import signal
import subprocess
import sys
import time
import urllib.request
from array import array
from collections import Counter, deque
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager, nullcontext, suppress
from itertools import count
from pathlib import Path
from random import Random
from typing import Any

import sennit
from cluster import Cluster, starved
from main import in_a_folder
from outages import Disk

AGE_S, WRITERS, RATE, HOT, SHARDS = 45, 3, 12_000, 0, list(range(400))
FLOODED = 400
FAULTS = ["cut_in_an_index", "kill_in_an_index", "starve"] * 2 + ["cut_in_an_index", "wipe"]
FAULTS_BESIDE_A_WEAK_NODE = ["wipe", "grow", "pause", "cut_in_an_index", "wipe"]


def shards_of(number: int) -> list[int]:
    mixed = number * 2654435761 >> 7
    other = 1 + mixed // 100 % 399
    return [HOT, other] if mixed % 100 < 2 else [HOT] if mixed % 2 else [other]


def body(number: int) -> bytes:
    text = b'{"order":%d,"side":"buy","status":"accepted","currency":"EUR","venue":"kestrel-east","price":%d,"note":"leave it with a neighbour"}'
    return b"%012d" % number + text % (number * 7919, number * 31 % 9973)


def write(folder: Path, writer: int) -> tuple[list[float], bytearray]:
    """Gives when each entry was sent, and its outcome: (a)cknowledged, (r)efused or (u)nknown."""
    session, waiting = sennit.connect(folder / "cluster.toml", region="east").session(), deque[Any]()
    sent, outcomes, due = list[float](), bytearray(), time.monotonic()
    while (running := not (folder / "stop").exists()) or waiting:
        time.sleep(0.002)
        due = max(due, (now := time.monotonic()) - 0.2)
        while running and due < now and len(waiting) < 20_000:
            due, number = due + 1 / RATE, len(sent) * WRITERS + writer
            sent.append(now)
            waiting.append(session.submit(shards_of(number), body(number)))
        while waiting and waiting[0].done():
            try:
                waiting.popleft().result()
                outcomes += b"a"
            except sennit.Refused:
                outcomes += b"r"
            except sennit.OutcomeUnknown:
                outcomes += b"u"
    return sent, outcomes


def numbers(batch: list[sennit.Entry]) -> Iterator[int]:
    for entry in batch:
        number = int(entry.data[:12])
        assert entry.data == body(number) and sorted(entry.shards) == shards_of(number), entry
        yield number


def follow(folder: Path, shards: list[int], pause_s: float) -> tuple["array[int]", list[float]]:
    """Gives what it got, and how long it took after each pause to be within half a second of the writers again."""
    got, catch_ups, woke, next_pause = array("q"), list[float](), None, time.monotonic() + 10
    with sennit.connect(folder / "cluster.toml", region="east").session().read(shards, follow=True) as reader:
        while True:
            try:
                batch = reader.batch(2)
            except TimeoutError:
                if (folder / "settled").exists():
                    return got, catch_ups
                continue
            got.extend(numbers(batch))
            if woke and batch and time.time() - batch[-1].time.timestamp() < 0.5:
                catch_ups.append(round(time.monotonic() - woke, 1))
                woke, next_pause = None, time.monotonic() + 5
            if pause_s and not woke and time.monotonic() > next_pause and not (folder / "stop").exists():
                time.sleep(pause_s)
                woke = time.monotonic()


def replay(folder: Path, seed: int) -> list[tuple[int, float, "array[int]"]]:
    """Gives each replay's shard, a time by which it had begun, and its entries."""
    client, random, replays = sennit.connect(folder / "cluster.toml", region="east"), Random(seed), []
    while not (folder / "settled").exists():
        time.sleep(1)
        shard, got, began = random.choice([HOT, 1, 2, 3]), array("q"), 0.0
        try:
            with client.session().read(shard, start="oldest") as reader:
                while batch := reader.batch(30):
                    began = began or time.monotonic()
                    got.extend(numbers(batch))
        except (sennit.Trimmed, TimeoutError):
            pass
        except sennit.ReadError as error:
            if not error.retryable:
                raise
        replays += [(shard, began, got)] * bool(got)
    return replays


class Churn(Cluster):
    def __init__(self, folder: Path, seed: int, mode: str) -> None:
        shape = "--regions", "east", "--nodes", "5" if mode == "weak" else "3", "--shards", "401", "--direct", "--retain-age", f"{AGE_S}s"
        super().__init__(folder, *shape, *["--max-bytes", "160MiB"] * (mode == "small"))
        self.random, self.events = Random(seed), Counter[str]()
        self.disks: dict[str, Disk] = {}

    def watch_disks(self) -> None:
        nodes = [node["name"] for node in self.status()["nodes"]]
        self.kill(nodes)
        for node in nodes:
            with (self.folder / node / "node.toml").open("a") as config:
                config.write(("" if "[storage]" in Path(config.name).read_text() else "\n[storage]\n") + 'cache_bytes = "4MiB"\n')
            self.disks[node] = Disk(self.disk(node))
            self.fault("restart", node)
        self.await_health()

    def stop_in_an_index(self, many: int, shares: list[float]) -> None:
        pids = {node["name"]: node["pid"] for node in self.status()["nodes"]}
        known, deadline = set(self.folder.glob("*/data/*.index")), time.monotonic() + 25
        while not (new := set(self.folder.glob("*/data/*.index")) - known) and time.monotonic() < deadline:
            time.sleep(0.0005)
        time.sleep(self.random.uniform(0, 0.006))
        nodes = sorted(pids, key=lambda node: not any(node in path.parts for path in new))[:many]
        for node in nodes:
            os.kill(pids[node], signal.SIGSTOP)
        for path in set(self.folder.glob("*/data/*.index")) - known:
            with suppress(FileNotFoundError):
                data = path.read_bytes()
                print(f"    {path.parts[-3]}'s index had {len(data)} bytes, and", "its directory" if any(data[:16]) else "no directory")
        self.kill(nodes)
        for disk in (self.disks[node] for node in nodes):
            disk.catch_up()
            if shares:
                self.events += disk.cut(self.random, self.random.choice(shares))
            disk.write_out()
        for node in nodes:
            self.fault("restart", node)

    def cut_in_an_index(self) -> None:
        self.stop_in_an_index(len(self.disks), [0, 0.5, 0.9, 0.99])

    def kill_in_an_index(self) -> None:
        self.stop_in_an_index(1, [])

    def wipe(self) -> None:
        node = self.random.choice(list(self.disks))
        self.kill([node])
        for path in self.disk(node).iterdir():
            path.unlink()
        self.disks[node] = Disk(self.disk(node))
        self.fault("restart", node)

    def grow(self) -> None:
        self.run("admin", "grow", "--lanes", 10, "--yes").check_returncode()

    def pause(self) -> None:
        self.fault("pause", node := self.random.choice(list(self.disks)))
        time.sleep(2)
        self.fault("resume", node)

    @contextmanager
    def weak_node(self) -> Iterator[None]:
        """A node's syncs get slower and slower, until its weight rises."""
        def describe() -> str:
            seats = sum(name in lane["replicas"] for lane in self.status()["lanes"])
            line = next(line for line in self.run("status").stdout.decode().splitlines() if line.split()[:1] == [name])
            return f"    {name} has weight {weights()[name]} and {seats} seats: {' '.join(line.split())}"

        def weights() -> dict[str, float]:
            return {node["name"]: node["weight"] for node in self.status()["nodes"]}

        before = weights()
        name = self.random.choice([name for name, weight in before.items() if weight == min(before.values())])
        print(describe())
        for delay_ms in range(8, 40):
            self.fault("slow-disk", name, "--sync-delay", f"{delay_ms}ms")
            time.sleep(1)
            if weights()[name] > before[name]:
                break
        print(describe(), f"with syncs {delay_ms} ms slower")
        yield
        time.sleep(4)
        print(describe())
        self.fault("heal")

    def starve(self) -> None:
        """A node's engine should take a thread of its own, and later give that up."""
        def watch() -> str:
            with urllib.request.urlopen(f"http://{node['http']}/metrics") as answer:
                time.sleep(0.5)
                return re.findall(r"^sennit_engine_has_own_thread\S* (\d)", answer.read().decode(), re.MULTILINE)[0]

        node = self.random.choice(self.status()["nodes"])
        with starved(node["pid"]):
            meanwhile = "".join(watch() for _ in range(12))
        print(f"    {node['name']}'s engine had its own thread: {meanwhile}, and then {''.join(watch() for _ in range(10))}")

    def flood(self) -> None:
        """Fills the disks, cuts the power while they are full, and waits for retention to make room."""
        session, megabytes = sennit.connect(self.file, region="east", timeout=3).session(), 0
        with suppress(sennit.SennitError):
            while megabytes < 500:
                session.append(FLOODED, os.urandom(1_000_000))
                megabytes += 1
        print(f"    the disks were full after {megabytes} MB")
        full = time.monotonic()
        self.cut_in_an_index()
        while time.monotonic() < full + 2 * AGE_S:
            with suppress(sennit.SennitError):
                session.append(FLOODED, os.urandom(1_000_000))
                print(f"    appends resumed {time.monotonic() - full:.0f} s later")
                return
            time.sleep(1)
        raise AssertionError("appends did not resume")


def judge(written: list[tuple[list[float], bytearray]], log: "array[int]", tails: list["array[int]"], replays: list[Any]) -> Iterator[str]:
    stored, newest = set(log), dict[tuple[int, int], int]()
    if len(stored) != len(log):
        yield f"{len(log) - len(stored)} entries are doubled"
    for writer, (_, outcomes) in enumerate(written):
        wrong = [number for number, outcome in zip(count(writer, WRITERS), outcomes.decode()) if outcome == ("r" if number in stored else "a")]
        if wrong:
            yield f"{len(wrong)} entries are lost, or stored though refused, such as {wrong[:5]}"
    by_shard: dict[int, array[int]] = {shard: array("q") for shard in SHARDS}
    for number in log:
        for shard in (shards := shards_of(number)):
            by_shard[shard].append(number)
        if len(shards) == 1:
            if newest.get(pipeline := (number % WRITERS, shards[0]), -1) > number:
                yield f"entry {number} follows {newest[pipeline]}"
            newest[pipeline] = number
    yield from (f"a tail of the hot shard got {len(tail)} entries, which differ from its {len(by_shard[HOT])}" for tail in tails if tail != by_shard[HOT])
    for shard, began, got in replays:
        start = (order := by_shard[shard]).index(got[0])
        if order[start:start + len(got)] != got:
            yield f"a replay of shard {shard} from {got[0]} differs from its tail"
        if start and (age := began - written[order[start - 1] % WRITERS][0][order[start - 1] // WRITERS]) < AGE_S:
            yield f"shard {shard} had lost entry {order[start - 1]} after {age:.1f} s"


def run(folder: Path) -> bool:
    mode, seed = sys.argv[1], int(sys.argv[2])
    faults = FAULTS_BESIDE_A_WEAK_NODE if mode == "weak" else FAULTS
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", Path(__file__).with_name("writes.c"), "-o", folder / "writes.so", "-ldl"], check=True)
    os.environ["LD_PRELOAD"], Cluster.excuses_slow_nodes = str(folder / "writes.so"), True
    cluster = Churn(folder, seed, mode)
    with cluster, ProcessPoolExecutor(8, multiprocessing.get_context("spawn")) as pool:
        del os.environ["LD_PRELOAD"]
        try:
            cluster.watch_disks()
            followers = [pool.submit(follow, folder, *how) for how in [(SHARDS, 0), ([HOT], 0), ([HOT], 3), ([HOT], 10)]]
            writers, replays = [pool.submit(write, folder, writer) for writer in range(WRITERS)], pool.submit(replay, folder, seed)
            for fault in cluster.random.sample(faults, len(faults)) + ["flood", "cut_in_an_index"] * (mode == "small"):
                time.sleep(8)
                files = Counter(path.suffix for path in cluster.disk("east-1").iterdir())
                print(f"  {fault} at {time.strftime('%T')}, with {files['.log']} segments and {files['.pack']} packs", flush=True)
                with cluster.weak_node() if mode == "weak" else nullcontext():
                    getattr(cluster, fault)()
                cluster.await_health()
            (folder / "stop").touch()
            written = [writer.result() for writer in writers]
            time.sleep(3)
        finally:
            (folder / "stop").touch()
            (folder / "settled").touch()
        (log, _), *tails = (follower.result() for follower in followers)
    print(f"  appends {Counter(b''.join(outcomes for _, outcomes in written).decode())}; {len(replays.result())} replays; unsynced {dict(cluster.events)}")
    print("  catch-ups, in seconds:", *(catch_ups for _, catch_ups in tails[1:]))
    problems = list(judge(written, log, [tail for tail, _ in tails], replays.result()))
    problems += [f"{path.parent.name} panicked" for path in folder.glob("*/node.log") if b"panicked" in path.read_bytes()]
    print(*(f"  BROKEN {problem}" for problem in problems[:30]), sep="\n")
    return not problems


if __name__ == "__main__":
    sys.exit(0 if in_a_folder("Churn", run) else 1)
