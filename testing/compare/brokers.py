#!/usr/bin/env python3
"""Drives three Sennit nodes and three Kafka brokers with Kafka's own performance tools, and prints a table.

Records have three replicas, and in most scenes 200 bytes. Producers are idempotent, with acks=all. Every setting that a
scene does not name is the default. Run `testing/kafka/check install` first, to fetch the jars. It needs Linux.
"""

import argparse
import json
import math
import os
import random
import re
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.append(str(ROOT / "testing/kafka"))
from real_kafka import Brokers, real_kafka  # noqa: E402

RECORD_BYTES = 200
# A producer is stopped once it is this late.
GRACE_S = 6
JARS = ROOT / "target/kafka/java"
CLASS_PATH = ["-cp", f"{JARS}:{JARS}/lib/*"]
CLIENT_JAVA = ["java", "-Xms256m", "-Xmn64m", "-XX:+AlwaysPreTouch", "-XX:+UseParallelGC", "-XX:ParallelGCThreads=4", *CLASS_PATH]
# As Kafka's own start script, with the larger heap that its documents advise.
BROKER_JAVA = ["java", "-Xms4g", "-Xmx4g", "-XX:+AlwaysPreTouch", "-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20", *CLASS_PATH]
SYSTEMS = ["sennit", "kafka", "kafka-fsync"]


@dataclass
class Scene:
    name: str
    rate: int
    partitions: int = 12
    producers: int = 4
    settings: tuple[str, ...] = ()
    has_keys: bool = False
    # Each is a group of its own, and reads every record as it comes.
    consumers: int = 0
    is_replayed: bool = False
    # So many producers in each process, which wait for each record with linger.ms=0. The rate is then only a limit.
    waiting: int = 0
    record_bytes: int = RECORD_BYTES


SCENES = [
    Scene("light", 50_000),
    Scene("1-partition", 50_000, partitions=1, producers=1),
    Scene("1-partition-fast", 200_000, partitions=1, producers=1),
    Scene("400-partitions", 200_000, partitions=400, has_keys=True, consumers=1),
    Scene("8-consumers", 100_000, has_keys=True, consumers=8),
    Scene("lz4", 400_000, has_keys=True, settings=("compression.type=lz4",)),
    Scene("default", 400_000, is_replayed=True),
    Scene("large-batches", 1_000_000, settings=("batch.size=262144",)),
    Scene("tiny-records", 2_000_000, record_bytes=10, is_replayed=True),
    Scene("large-records", 2_000, record_bytes=50_000, is_replayed=True),
    Scene("1-waiting", 100_000, producers=1, waiting=1),
    Scene("300-waiting", 15_000, producers=2, waiting=150),
    # The nearest that these tools come to the fleets of the same names. Their records are all of the fleet's mean size.
    Scene("crowd", 70_000, partitions=600, producers=8, waiting=250, record_bytes=380),
    Scene("bulky", 220_000, partitions=1_024, producers=8, has_keys=True, consumers=2, record_bytes=1_100),
]
# It comes first and is not reported, so that Kafka's code is compiled, and Sennit's memory touched.
WARM_UP = Scene("warm-up", 200_000, consumers=1)


def tool(name: str, brokers: Brokers, scene: Scene, *arguments: object) -> list[str]:
    words = [f"org.apache.kafka.tools.{name}", "--bootstrap-server", brokers.bootstrap(), "--topic", scene.name]
    return [*CLIENT_JAVA, *words, *map(str, arguments)]


def seconds_in(stats: list[str]) -> float:
    fields = [stat.rsplit(")")[-1].split() for stat in stats]
    return sum(int(it[11]) + int(it[12]) for it in fields) / os.sysconf("SC_CLK_TCK")


def cpu_seconds(brokers: Brokers) -> float:
    return seconds_in([Path(f"/proc/{pid}/stat").read_text() for pid in brokers.pids])


def compaction_stats(brokers: Brokers) -> list[Path]:
    """The threads on which Sennit compresses its older log. They work in bursts, which a short run meets by chance."""
    stats = []
    for pid in brokers.pids:
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):
                stats += [thread / "stat"] if (thread / "comm").read_text().startswith("disk-background") else []
    return stats


def write_payloads(path: Path, record_bytes: int) -> None:
    """Orders in JSON, which LZ4 shrinks to about a half. A record of the usual size is one order."""
    numbers, orders = random.Random(1), []
    for _ in range(50_000):
        order = {"order": numbers.randbytes(16).hex(), "buyer": numbers.randrange(10**7), "currency": "EUR"}
        order |= {"seller": numbers.randrange(10**5), "cents": numbers.randrange(10**6), "status": "accepted"}
        orders.append(json.dumps(order | {"trace": numbers.randbytes(16).hex()}).ljust(RECORD_BYTES))
    text = "".join(orders)
    starts = range(0, len(text), record_bytes)[:50_000]
    path.write_text("".join(text[start : start + record_bytes] + "\n" for start in starts))


@contextmanager
def sennit(folder: Path, command: list[str]) -> Iterator[Brokers]:
    flags = ["--dir", str(folder / "dev"), "--regions", "east", "--nodes", "3", "--direct", "--port", "0"]
    log = folder / "dev.log"
    with log.open("w") as out, subprocess.Popen([*command, "dev", *flags], stdout=out, stderr=out) as process:
        try:
            while "bootstrap.servers" not in log.read_text():
                if process.poll() is not None:
                    raise RuntimeError(log.read_text())
                time.sleep(0.1)
            status = [*command, "--cluster", str(folder / "dev/cluster.toml"), "status", "--wait", "60", "--json"]
            nodes = json.loads(subprocess.check_output(status))["nodes"]
            yield Brokers([node["kafka"] for node in nodes], [node["pid"] for node in nodes])
        finally:
            process.terminate()


def start(system: str, folder: Path, options: argparse.Namespace) -> AbstractContextManager[Brokers]:
    pinned = ["taskset", "-c", options.cores] if options.cores else []
    if system == "sennit":
        return sennit(folder, [*pinned, str(options.sennit)])
    flushing = ["log.flush.interval.messages=1"] if system == "kafka-fsync" else []
    return real_kafka(folder, [*pinned, *BROKER_JAVA], 3, ["min.insync.replicas=2", *flushing])


def consume(brokers: Brokers, scene: Scene, records: int) -> float:
    """Returns the records a second, once it had joined a group of its own, or NaN if it did not get them all."""
    command = tool("ConsumerPerformance", brokers, scene, "--num-records", records, "--group", uuid.uuid4())
    names, values = subprocess.check_output(command, text=True).splitlines()[-2:]
    report = dict(zip(names.split(", "), values.split(", "), strict=True))
    return float(report["fetch.nMsg.sec"]) if int(report["data.consumed.in.nMsg"]) >= records else math.nan


@dataclass
class Sample:
    at: float
    records: int
    cpu_seconds: float
    compaction_seconds: float


@dataclass
class Produced:
    """What one producer saw after its warm-up, and how many cores all brokers used meanwhile."""

    rate: float
    cores: float
    compaction_cores: float
    # These are NaN if it fell so far behind that it was stopped.
    p50_ms: float
    p99_ms: float


def produce(brokers: Brokers, scene: Scene, payloads: Path, records: int, warm_up: int) -> Produced:
    share = scene.rate // scene.producers
    arguments = ["--num-records", records, "--warmup-records", warm_up, "--throughput", share]
    arguments += ["--key-distribution", "random", "--record-key-range", 100_000] if scene.has_keys else []
    arguments += ["--payload-file", payloads, "--reporting-interval", 200, "--command-property", "acks=all"]
    command = tool("ProducerPerformance", brokers, scene, *arguments, *scene.settings)
    if scene.waiting:
        words = [brokers.bootstrap(), scene.name, payloads, scene.waiting, share, warm_up // share, records // share]
        command = [*CLIENT_JAVA, str(Path(__file__).with_name("WaitingProducers.java")), *map(str, words)]
    sent, samples, line, compaction = 0, [], "", compaction_stats(brokers)
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        for line in process.stdout or []:
            if "records sent" in line and "99th" not in line:
                sent += int(line.split()[0])
                compaction_seconds = seconds_in([it.read_text() for it in compaction])
                samples.append(Sample(time.monotonic(), sent, cpu_seconds(brokers), compaction_seconds))
            if samples and time.monotonic() > samples[0].at + records / share + GRACE_S:
                process.kill()
    steady = [it for it in samples if it.at >= samples[0].at + warm_up * scene.producers / scene.rate]
    if len(steady) < 2:
        return Produced(*[math.nan] * 5)
    first, last = steady[0], steady[-1]
    [(p50_ms, p99_ms)] = re.findall(r"steady state .* ([\d.]+) ms 50th, .* ([\d.]+) ms 99th", line) or [(math.nan, math.nan)]
    seconds = last.at - first.at
    cores = (last.cpu_seconds - first.cpu_seconds) / seconds
    compaction_cores = (last.compaction_seconds - first.compaction_seconds) / seconds
    return Produced((last.records - first.records) / seconds, cores, compaction_cores, float(p50_ms), float(p99_ms))


def measure(brokers: Brokers, scene: Scene, payloads: Path, options: argparse.Namespace) -> list[float]:
    write_payloads(payloads, scene.record_bytes)
    creation = tool("TopicCommand", brokers, scene, "--create", "--partitions", scene.partitions, "--replication-factor", 3)
    subprocess.run(creation, check=True, stdout=subprocess.DEVNULL)
    share = scene.rate // scene.producers
    records, warm_up = share * (options.warm_up + options.seconds), share * options.warm_up
    total = records * scene.producers
    with ThreadPoolExecutor(scene.producers + scene.consumers) as threads:
        consumers = [threads.submit(consume, brokers, scene, total) for _ in range(scene.consumers)]
        runs = list(threads.map(lambda _: produce(brokers, scene, payloads, records, warm_up), range(scene.producers)))
    rate, cores = sum(it.rate for it in runs), sum(it.cores for it in runs) / len(runs)
    rates = [rate, rate / cores, rate / (cores - sum(it.compaction_cores for it in runs) / len(runs))]
    if any(math.isnan(it.p99_ms) for it in runs) or any(math.isnan(it.result()) for it in consumers):
        return [*rates, *[math.nan] * 4]
    figures = [*rates, max(it.p50_ms for it in runs), max(it.p99_ms for it in runs)]
    if not scene.is_replayed:
        return figures
    before = cpu_seconds(brokers)
    replay_rate = consume(brokers, scene, total)
    return [*figures, replay_rate, total / (cpu_seconds(brokers) - before)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="where the data goes: up to 40 GB")
    parser.add_argument("--scenes", nargs="+", choices=[scene.name for scene in SCENES])
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    parser.add_argument("--sennit", type=Path, default=ROOT / "target/release/sennit")
    parser.add_argument("--cores", help="for the servers, as taskset takes them")
    parser.add_argument("--warm-up", type=int, default=15, help="seconds of load that are not measured")
    parser.add_argument("--seconds", type=int, default=10)
    options = parser.parse_args()
    print("| Scene | System | Records a second | For each core | Without compaction | p50, ms | p99, ms | Replayed a second | For each core |")
    print("|---|---|--:|--:|--:|--:|--:|--:|--:|")
    for system in options.systems:
        with tempfile.TemporaryDirectory(dir=options.folder) as folder, start(system, Path(folder), options) as brokers:
            payloads = Path(folder, "payloads")
            measure(brokers, WARM_UP, payloads, options)
            for scene in SCENES:
                if not options.scenes or scene.name in options.scenes:
                    figures = measure(brokers, scene, payloads, options)
                    cells = ["behind" if math.isnan(it) else f"{it:,.{int(it < 10)}f}" for it in figures]
                    print("|", " | ".join([scene.name, system, *cells]), "|", flush=True)


if __name__ == "__main__":
    main()
