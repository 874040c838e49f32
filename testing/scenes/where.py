#!/usr/bin/env python3
"""Runs a scene, and prints where its time went: the waits, each kind of thread, each node, and what the slowest seconds had in common.

If the scene has a split, it looks only from the heal until the last reader has caught up.
"""

import argparse
import json
import math
import os
import re
import statistics
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from run import HERE, scenes

START_AFTER_S = 6
SAMPLE_EVERY_S = 0.2
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
LOAD = "load tool"
WAITS = ["append", "atomic", "local_delivery", "remote_delivery", "lateness", "backpressure"]
# A sample of the profile belongs to the first class that matches any function on its stack.
CLASSES = {
    "socket out": "^(tcp_sendmsg|splice_to_socket)",
    "socket in": "^tcp_recvmsg",
    "file write": "^(vfs_write|vfs_fallocate|do_iter_readv_writev|.*fsync|.*fdatasync)",
    "file free": "^(evict|do_truncate|do_unlinkat)",
    "file read": "^(vfs_read|do_sendfile|do_splice)",
    "page faults": "page_fault|madvise",
    "sleep and wake": "futex|epoll|nanosleep|eventfd|schedule",
    "other kernel": "^(do_syscall_64|entry_SYSCALL|asm_)",
    "checksums": "crc",
    "copies": "mem(cpy|move|set)",
    "own code": "",
}


@dataclass
class Sample:
    """Totals so far, in seconds and by process, kind of thread and id, and what the nodes report."""

    at_s: float
    computing: Counter[Any] = field(default_factory=Counter)
    in_kernel: Counter[Any] = field(default_factory=Counter)
    runnable: Counter[Any] = field(default_factory=Counter)
    sleeps_in: dict[Any, str] = field(default_factory=dict)
    metrics: dict[str, Counter[str]] = field(default_factory=dict)
    idle_s: float = 0
    stolen_s: float = 0


def processes(load: int) -> dict[str, int]:
    found = {LOAD: load}
    for children in Path(f"/proc/{load}/task").glob("*/children"):
        for child in children.read_text().split():
            if config := re.search(r"([^/]+)/node\.toml", Path(f"/proc/{child}/cmdline").read_text()):
                found[config[1]] = int(child)
    return found


def metrics_of(address: str) -> Counter[str]:
    """Each metric, summed over its labels, and the uncopied entries also by what they wait for."""
    sums: Counter[Any] = Counter()
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/metrics", timeout=2) as page:
        for name, labels, value in re.findall(r"^sennit_(\w+)(\S*) (\S+)$", page.read().decode(), re.MULTILINE):
            sums[name] += float(value)
            if reason := re.search(r'waits_for="(\w+)"', labels):
                sums[f"waits for {reason[1]}"] += float(value)
    return sums


def take_sample(at_s: float, pids: dict[str, int], addresses: dict[str, str]) -> Sample:
    machine = Path("/proc/stat").read_text().split()
    sample = Sample(at_s, idle_s=(int(machine[4]) + int(machine[5])) / TICKS_PER_S, stolen_s=int(machine[8]) / TICKS_PER_S)
    for process, pid in pids.items():
        for task in Path(f"/proc/{pid}/task").glob("*"):
            try:
                stat, times, sleeps_in = ((task / name).read_text() for name in ("stat", "schedstat", "wchan"))
            except OSError:  # The thread has ended.
                continue
            name, _, rest = stat.partition("(")[2].rpartition(")")
            thread = (process, re.sub(r"[- ]\d+$|(?<=load) .*", "", name), task.name)
            computing_ns, runnable_ns, _ = map(int, times.split())
            amounts: list[tuple[Any, float]] = [
                (sample.computing, computing_ns / 1e9),
                (sample.runnable, runnable_ns / 1e9),
                (sample.in_kernel, int(rest.split()[12]) / TICKS_PER_S),
            ]
            for totals, seconds in amounts:
                totals[thread] = seconds
            if rest.split()[0] != "R" and sleeps_in != "0":
                sample.sleeps_in[thread] = sleeps_in.strip("_").removeprefix("do_")
    for node, address in addresses.items():
        try:
            sample.metrics[node] = metrics_of(address)
        except OSError:  # The run is over.
            continue
    return sample


def observe(command: list[str], data: Path, profile_at_s: list[float] | None) -> tuple[dict[str, Any], list[Sample], dict[str, int]]:
    """Runs the load tool, and returns its figures, the samples by its clock, and the processes."""
    start = math.ceil(time.time()) + START_AFTER_S
    command = [*command, "--json", "--dir", str(data), "--out", str(data / "results.json"), "--start-at", str(start)]
    samples, profiler = [], None
    with (data / "figures.json").open("w") as output, subprocess.Popen(command, stdout=output, stderr=subprocess.DEVNULL) as load:
        time.sleep(start - time.time())
        pids, cluster = processes(load.pid), tomllib.loads(next(data.glob("*/cluster.toml")).read_text())
        addresses = {node["name"]: node["http"] for region in cluster["regions"] for node in region["nodes"]}
        while load.poll() is None:
            samples.append(take_sample(time.time() - start, pids, addresses))
            if profile_at_s and not profiler and samples[-1].at_s >= profile_at_s[0]:
                record = ["perf", "record", "-qagN", "-e", "cpu-clock", "-F", "499", "-o", str(data / "perf.data")]
                profiler = subprocess.Popen([*record, "sleep", str(profile_at_s[1] - profile_at_s[0])])
            time.sleep(SAMPLE_EVERY_S - time.time() % SAMPLE_EVERY_S)
    if profiler:
        profiler.wait()
    return json.loads((data / "figures.json").read_text()), samples, pids


def quantiles(counts: Counter[Any], shares: Iterable[float]) -> Iterator[float]:
    for share in shares:
        left = math.ceil(counts.total() * share)
        yield next(value for value in sorted(counts) if (left := left - counts[value]) <= 0)


def between(samples: list[Sample], from_s: float, to_s: float) -> list[Sample]:
    return [sample for sample in samples if from_s - SAMPLE_EVERY_S / 2 <= sample.at_s <= to_s + SAMPLE_EVERY_S / 2]


def print_waits(seconds: list[dict[str, Any]]) -> None:
    print("ms: p50 p90 p99 last")
    for wait in WAITS:
        counts: Counter[int] = Counter()
        for second in seconds:
            counts.update(dict(second["waits"].get(wait, [])))
        if counts:
            print(wait, *(f"{wait_us / 1e3:.1f}" for wait_us in quantiles(counts, [0.5, 0.9, 0.99, 1])))


def print_threads(samples: list[Sample], of_process: str) -> None:
    first, last = samples[0], samples[-1]
    span_s = last.at_s - first.at_s
    computing, in_kernel, runnable = last.computing - first.computing, last.in_kernel - first.in_kernel, last.runnable - first.runnable
    print(f"machine: idle {(last.idle_s - first.idle_s) / span_s:.1f} cores, withheld {(last.stolen_s - first.stolen_s) / span_s:.2f}")
    print("threads: count, cores running (in kernel), runnable, busiest % running+runnable, asleep in")
    kinds = defaultdict(list)
    for thread, _ in computing.most_common():
        if thread[0] == LOAD or thread[0].startswith(of_process):
            kinds["*" * (thread[0] == LOAD) + thread[1]].append(thread)
    for kind, threads in sorted(kinds.items()):
        cores = [sum(totals[thread] for thread in threads) / span_s for totals in (computing, in_kernel, runnable)]
        sleeps = Counter(sample.sleeps_in[thread] for sample in samples for thread in threads if thread in sample.sleeps_in)
        if cores[0] >= 0.1:
            busiest = f"{computing[threads[0]] / span_s:.0%}+{runnable[threads[0]] / span_s:.0%}"
            places = (f"{place[:9]} {count / sleeps.total():.0%}" for place, count in sleeps.most_common(2) if count > sleeps.total() / 20)
            print(kind, len(threads), "{:.2f} ({:.2f}) {:.2f}".format(*cores), busiest, *places)


def print_nodes(samples: list[Sample]) -> None:
    first, last = samples[0], samples[-1]
    span_s = last.at_s - first.at_s
    print("nodes: cores, k entries/s as head, MB/s written, ms an append inside, ms gathering, ms unclosed")
    for node in sorted(first.metrics.keys() & last.metrics.keys()):
        change = last.metrics[node] - first.metrics[node]
        rates = change["cpu_seconds_total"], change["entries_total"] / 1e3, change["disk_written_bytes_total"] / 1e6
        inside_s = change["append_seconds_sum"] / max(change["append_seconds_count"], 1)
        seen = [sample.metrics[node] for sample in samples if node in sample.metrics]
        gauges_s = (statistics.mean(metrics[name] for metrics in seen) for name in ("batch_delay_seconds", "unclosed_seconds"))
        print(node, "{:.2f} {:.0f} {:.0f}".format(*(rate / span_s for rate in rates)), *(f"{s * 1e3:.1f}" for s in (inside_s, *gauges_s)))


def print_slowest_seconds(figures: dict[str, Any], samples: list[Sample], warm_up_s: int) -> None:
    """The best, the median and the three worst seconds, by their appends."""
    seconds = list(enumerate(figures["seconds"][: figures["duration_s"]]))
    seconds.sort(key=lambda numbered: numbered[1]["append_p99_ms"] or math.inf)
    print("second: append p99, remote p99, cores idle, withheld, runnable; longest runnable")
    for index, second in [seconds[0], seconds[len(seconds) // 2], *seconds[-3:]]:
        if len(during := between(samples, warm_up_s + index, warm_up_s + index + 1)) < 2:
            continue
        first, last = during[0], during[-1]
        runnable, span_s = last.runnable - first.runnable, last.at_s - first.at_s
        cores = (f"{seconds / span_s:.1f}" for seconds in (last.idle_s - first.idle_s, last.stolen_s - first.stolen_s, runnable.total()))
        (process, kind, _), waited_s = runnable.most_common(1)[0]
        p99s = (round(second[name] or 0) for name in ("append_p99_ms", "remote_delivery_p99_ms"))
        print(f"{index}:", *p99s, *cores, process, kind, f"{waited_s / span_s:.0%}")


def reached_s(progress: list[tuple[float, float]], shares: Iterable[float]) -> Iterator[str]:
    """When each share of the whole had been done."""
    (_, before), (_, after) = progress[0], progress[-1]
    return (f"{next(at_s for at_s, done in progress if done - before >= share * (after - before)):.2f}" for share in shares)


def print_catch_up(results: dict[str, Any], samples: list[Sample], heal_ms: int, region: str) -> None:
    print("copying: MB, s until 1% 50% 90% 99% stored; what the uncopied waited for")
    for node in (node for node in samples[0].metrics if node.startswith(region)):
        seen = [(sample.at_s - heal_ms / 1e3, sample.metrics[node]) for sample in samples]
        written = [(at_s, metrics["disk_written_bytes_total"]) for at_s, metrics in seen]
        reasons = sum((Counter({name[10:]: n for name, n in it.items() if name.startswith("waits for")}) for _, it in seen), Counter[str]())
        shares = (f"{reason} {count / reasons.total():.0%}" for reason, count in reasons.most_common(3))
        print(node, round((written[-1][1] - written[0][1]) / 1e6), *reached_s(written, [0.01, 0.5, 0.9, 0.99]), *shares)
    print("readers: million, s until 1% 50% 90% all read")
    for trace in results["traces"]:
        if results["heading"]["regions"][trace["region"]] == region and trace["origin"] != trace["region"]:
            done_ms = next(at_ms for at_ms, reached_ms, _ in trace["samples"] if reached_ms >= heal_ms)
            read = [((at_ms - heal_ms) / 1e3, count) for at_ms, _, count in trace["samples"] if at_ms <= done_ms]
            read = read[sum(at_s < 0 for at_s, _ in read) - 1 :]
            print(f"{(read[-1][1] - read[0][1]) / 1e6:.1f}", *reached_s(read, [0.01, 0.5, 0.9, 1]))


def print_profile(file: Path, pids: dict[str, int], span_s: float, of_process: str) -> None:
    stacks = subprocess.run(["perf", "script", "-i", str(file), "-F", "pid,period,ip,sym"], capture_output=True, text=True, check=True)
    owners = {str(pid): LOAD if name == LOAD else "servers" for name, pid in pids.items() if name == LOAD or name.startswith(of_process)}
    cores: dict[str, Counter[Any]] = defaultdict(Counter)
    leaves: Counter[Any] = Counter()
    for stack in stacks.stdout.strip().split("\n\n"):
        heading, *frames = stack.splitlines()
        (pid, period_ns), functions = heading.split()[:2], [frame.split(maxsplit=1)[-1] for frame in frames]
        if pid in owners and functions:
            kind = next(name for name, pattern in CLASSES.items() if any(re.search(pattern, function) for function in functions))
            cores[owners[pid]].update({kind: int(period_ns)})
            leaves.update({functions[0][-34:]: int(period_ns) * (owners[pid] != LOAD)})
    for owner, classes in [*cores.items(), ("servers' functions", leaves)]:
        print(f"cores of {owner}:", ", ".join(f"{name} {ns / 1e9 / span_s:.2f}" for name, ns in classes.most_common(12)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scene", help="a scene's name, or a workload file")
    parser.add_argument("--program", type=Path, default=HERE / "../../target/release/sennit")
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="where the nodes keep their data")
    parser.add_argument("--profile", type=float, nargs=2, metavar=("FROM_S", "TO_S"), help="run perf then, counting from the warm-up's start")
    arguments, flags = parser.parse_known_args()
    file = scenes()[arguments.scene][0] if arguments.scene in scenes() else Path(arguments.scene)
    with tempfile.TemporaryDirectory(prefix="scene-", dir=arguments.dir) as folder:
        data = Path(folder)
        figures, samples, pids = observe([str(arguments.program), "bench", str(file), *flags], data, arguments.profile)
        results = json.loads((data / "results.json").read_text())
        names = ["acked_per_s", "server_cores", "generator_cores", "catch_up_s", "backlog_entries", "failovers", "violations"]
        print(*(f"{name}={figures[name]:.7g}" for name in names if figures[name] is not None))
        from_s = warm_up_s = results["heading"]["warm_up_s"]
        to_s, region = from_s + figures["duration_s"], ""
        if figures["catch_up_s"]:
            heal_ms = max(incident["during_ms"]["end"] for incident in results["incidents"] if incident["split"])
            from_s, to_s = heal_ms / 1e3, heal_ms / 1e3 + figures["catch_up_s"]
            region = next(fault["region"] for fault in tomllib.loads(file.read_text())["fault"] if fault["fault"] == "split")
        during = between(samples, from_s, to_s)
        print_waits(results["series"][int(from_s) : math.ceil(to_s)])
        print_threads(during, region)
        if region:
            print_catch_up(results, during, heal_ms, region)
        else:
            print_nodes(during)
            print_slowest_seconds(figures, samples, warm_up_s)
        if arguments.profile:
            print_profile(data / "perf.data", pids, arguments.profile[1] - arguments.profile[0], region)


if __name__ == "__main__":
    main()
