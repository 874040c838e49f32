"""Cuts each link of a five-node region in turn, both ways and each way, and times promises 7, 8 and 9 while it stays cut.

Both regions make atomic and keyed appends throughout. In each cut a client dies amid its atomic appends, the gateways at
both ends are used, and the regions are split and healed. `LINKS=1-2,3-5` chooses links. With `control`, none is cut.
"""
import itertools
import os
import random
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import sennit
from cut_rig import CutCluster
from plain_rig import run

SHARDS, REGIONS = list(range(5)), ["east", "far"]
DEAD_CLIENT_S, LOCAL_S, FLOW_S, BACKLOG_S = 2, 2, 1, 5
DOOMED = """
import sennit, sys, time
session = sennit.connect(sys.argv[1], region="east").session()
session.append(list(range(5)), f"doomed {sys.argv[2]}")
print(flush=True)
for n in range(100_000):
    session.submit(list(range(5)), f"doomed {sys.argv[2]} {n}")
    time.sleep(0.004)
"""
now = time.monotonic


@dataclass
class Append:
    region: str
    shards: list[int]
    began: float
    acknowledged: float = float("inf")
    read: dict[str, float] = field(default_factory=dict)

    def read_at(self, region: str) -> float:
        return self.read.get(region, float("inf"))


class Load:
    def __init__(self, cluster: CutCluster) -> None:
        self.cluster, self.stopped = cluster, threading.Event()
        self.appends: dict[str, Append] = {}
        self.tails: dict[str, list[str]] = {region: [] for region in REGIONS}
        self.doomed_read_at = 0.0
        self.faults: list[str] = []
        self.writers = [threading.Thread(target=self.write, args=it) for it in itertools.product(REGIONS, [False, True])]
        for thread in self.writers + [threading.Thread(target=self.tail, args=[it]) for it in REGIONS]:
            thread.start()

    def write(self, region: str, is_keyed: bool) -> None:
        client = self.cluster.connect(region)
        session, numbers = client.session(), itertools.count()
        while not self.stopped.wait(0.04):
            name, shards = f"{region} {is_keyed} {next(numbers)}", random.sample(SHARDS, random.randint(1, 5))
            append = self.appends[name] = Append(region, shards, now())
            try:
                session.append(shards, name, idempotency_key=client.new_key() if is_keyed else None)
                append.acknowledged = now()
            except sennit.SennitError as error:
                self.faults.append(f"{name}: {error}")

    def tail(self, region: str) -> None:
        for entry in self.cluster.connect(region).session().read(SHARDS, follow=True):
            name = entry.data.decode()
            self.tails[region].append(name)
            if name in self.appends:
                self.appends[name].read[region] = now()
            elif region == "east" and name.startswith("doomed"):
                self.doomed_read_at = now()

    def begun(self, since: float, until: float) -> list[Append]:
        return [it for it in list(self.appends.values()) if since <= it.began < until]

    def await_reads(self, appends: list[Append]) -> None:
        deadline = now() + 2 * BACKLOG_S
        while now() < deadline and any(len(it.read) < len(REGIONS) for it in appends):
            time.sleep(0.05)

    def finish(self) -> None:
        """Each entry must be once in each of its shards, in the order in which its region's tail got it."""
        self.stopped.set()
        for writer in self.writers:
            writer.join()
        self.await_reads(list(self.appends.values()))
        for region, tail in self.tails.items():
            if len(set(tail)) < len(tail) or not set(self.appends) <= set(tail):
                self.faults.append(f"{region} lacks an entry, or has one twice")
            for shard in SHARDS:
                replay = [it.data.decode() for it in self.cluster.connect(region).session().read(shard)]
                if replay != [it for it in tail if it not in self.appends or shard in self.appends[it].shards]:
                    self.faults.append(f"{region}'s shard {shard} differs from its tail")


def use_gateway(cluster: CutCluster, node: str) -> str | None:
    """Returns what went wrong."""
    name, shards, began = f"http-{node}-{now()}", ",".join(map(str, SHARDS)), now()
    try:
        status, answer = cluster.http(node, f"/v1/append?shards={shards}", name.encode(), {"Idempotency-Key": f"undated:{name}"})
        if status == 200:
            status, answer = cluster.http(node, f"/v1/read?shards={shards}&last=1")
    except OSError as error:
        status, answer = None, error
    return None if status == 200 else f"the gateway of {node} gave {status} after {now() - began:.1f} s: {answer}"


def try_cut(cluster: CutCluster, load: Load, ends: tuple[str, str], links: set[tuple[str, str]]) -> None:
    doomed = subprocess.Popen([sys.executable, "-c", DOOMED, cluster.file, str(now())], stdout=subprocess.PIPE)
    try:
        doomed.stdout.readline()
        time.sleep(0.2)
        cluster.relays.cut, cut_at = set(links), now()
        doomed.send_signal(signal.SIGSTOP)
        time.sleep(DEAD_CLIENT_S + 0.5)
        with ThreadPoolExecutor() as pool:
            gateways = pool.map(lambda node: use_gateway(cluster, node), ends)
            cluster.cut(cluster.nodes("east"), cluster.nodes("far"))
            split_at = now()
            time.sleep(1.5)
            cluster.relays.cut, healed_at = set(links), now()
            load.await_reads(load.begun(cut_at, healed_at))
    finally:
        doomed.kill()
        doomed.wait()
    backlog = load.begun(split_at, healed_at)
    arrivals = [[it.read_at(region) - healed_at for it in backlog if it.region != region] for region in REGIONS]
    appends = load.begun(cut_at - 0.1, now())
    load.await_reads(appends)
    time.sleep(0.1)
    times = {
        "7, the dead client's last entry": (load.doomed_read_at - cut_at, DEAD_CLIENT_S),
        "8, a local append and its read": (max(max(it.acknowledged, it.read_at(it.region)) - it.began for it in appends), LOCAL_S),
        "9, the first remote entry": (max(min(it, default=float("inf")) for it in arrivals), FLOW_S),
        "9, the last": (max(max(it, default=float("inf")) for it in arrivals), BACKLOG_S),
    }
    case = " and ".join(f"{a} > {b}" for a, b in sorted(links)) or "no cut"
    print(time.strftime("%T"), f"{case}:", "; ".join(f"{what} {took:.2f} s" for what, (took, _) in times.items()), flush=True)
    load.faults += [f"{case}: promise {what} took {took:.2f} s" for what, (took, limit) in times.items() if took > limit]
    load.faults += [f"{case}: {fault}" for fault in gateways if fault]
    cluster.heal()
    cluster.healthy()


def scenario(is_control: bool) -> bool:
    signal.alarm(900)
    cluster = CutCluster({"east": 5, "far": 3}, len(SHARDS), lambda a, b: "east" in a + b)
    load = Load(cluster)
    chosen = [it.split("-") for it in os.environ["LINKS"].split(",")] if "LINKS" in os.environ else None
    for pair in chosen or itertools.combinations("12345", 2):
        a, b = (f"east-{it}" for it in pair)
        for links in [set()] if is_control else [{(a, b), (b, a)}, {(a, b)}, {(b, a)}]:
            try_cut(cluster, load, (a, b), links)
    load.finish()
    print(f"{len(load.appends)} appends", *load.faults, sep="\n")
    return bool(load.faults)


run(scenario, seconds=285)
