"""Runs one of the audit's loads while some links stay cut and some clocks are wrong, throughout each of its own faults.

Usage: SENNIT_BINARY=... python weather.py crowd|raises|kafka_clients|expiries|trial SEED [no-clocks]
"""

import glob
import os
import resource
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path
from random import Random

from cluster import BINARY, PORT, REGIONS, Cluster
from deployment import Deployment, region_of

OFFSETS_S = [-40 * 86400, -3600, -240, -7, 7, 240, 3600, 40 * 86400]


class Weather(Deployment):
    """Every link has a proxy, even inside a region, and every node has a wall clock of its own."""

    def __init__(self, folder, seed, *options, sizes=None, has_clocks=True):
        super().__init__(folder, sizes or dict.fromkeys(REGIONS, 4), *options, dials="addresses")
        self.random, self.lasting, self.has_clocks = Random(seed), set(), has_clocks

    def lay_links(self):
        # Some loads know no TLS, and all is on loopback.
        (self.folder / "admin.token").unlink()
        self.file.write_text(self.file.read_text().replace('authority = "authority.pem"', ""))
        for node in self.hosts:
            (self.folder / node / "node.toml").write_text(f'name = "{node}"\ncluster = "../cluster.toml"\ndata = "data"\n')
        resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
        self.proxies = {(a, b): self.new_host() for a in self.hosts for b in self.hosts if a != b}
        for node in self.hosts:
            self.set_clock(node, 0)
            with open(self.folder / node / "node.toml", "a") as config:
                config.write("\n[dial]\n" + "".join(f'{b} = "{host}:{PORT}"\n' for (a, b), host in self.proxies.items() if a == node))
        self.compile("links.c", "links", "-pthread")
        (states := self.folder / "links.states").write_bytes(bytes(len(self.proxies)))
        ends = [host for (_, peer), proxy in self.proxies.items() for host in (proxy, self.hosts[peer])]
        self.processes["links"] = subprocess.Popen([self.folder / "links", states, str(PORT), *ends])

    def set_clock(self, node, offset_s):
        (self.folder / node / "clock.new").write_text(f"{offset_s:+d}\n")
        (self.folder / node / "clock.new").replace(self.folder / node / "clock")

    def start(self, node, binary=None):
        fake = {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "FAKETIME_TIMESTAMP_FILE": str(self.folder / node / "clock"), "FAKETIME_CACHE_DURATION": "1", "NO_FAKE_STAT": "1"}
        with open(self.folder / node / "node.log", "a") as log:
            command = [BINARY, "node", "--config", self.folder / node / "node.toml"]
            self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | (fake if self.has_clocks else {}))

    def between(self, a, b):
        return {link for link in self.proxies if tuple(map(region_of, link)) == (a, b)}

    def fault(self, what, *arguments):
        match what, arguments:
            case "split", [a, b, "--one-way"]:
                self.cut(self.cuts | self.between(a, b))
            case "isolate", [node]:
                self.cut(self.cuts | {link for link in self.proxies if node in link})
            case "heal", []:
                self.cut(set(self.lasting))
            case _:
                super().fault(what, *arguments)

    def partial_cut(self):
        """Some path still joins any two regions."""
        a, b, c = self.random.sample(REGIONS, 3)
        x, y = self.random.sample(self.nodes(a), 2)
        z = self.random.choice(self.nodes(c))
        remote = sorted(link for link in self.proxies if region_of(link[0]) != region_of(link[1]))
        pair = self.between(a, b) | self.between(b, a)
        return self.random.choice([
            (f"{a} and {b} cut", pair), (f"{a} cannot call {b}", self.between(a, b)),
            (f"{x} has no remote link", {link for link in remote if x in link}),
            ("a third of the remote links cut", {link for link in remote if self.random.random() < 1 / 3}),
            (f"{a} has only {x} to {z}", (pair | self.between(a, c) | self.between(c, a)) - {(x, z), (z, x)}),
            (f"{x} and {y} cut", {(x, y), (y, x)}), (f"{x} cannot call {y}", {(x, y)})])

    @contextmanager
    def troubled(self):
        name, self.lasting = self.partial_cut()
        self.cut(set(self.lasting))
        wrong = self.random.choice([self.nodes(self.random.choice(REGIONS)), [self.random.choice(self.nodes("east"))]])
        offset_s = self.random.choice(OFFSETS_S) * self.has_clocks
        print(f"  [{name}; {wrong} {offset_s:+d} s]", flush=True)
        for node in wrong:
            self.set_clock(node, offset_s)
        yield
        time.sleep(2)
        self.lasting = set()
        self.cut(set())
        for node in wrong:
            self.set_clock(node, 0)


def run_trial(folder, seed, has_clocks):
    import main
    from trial import Trial

    class Troubled(Trial):
        def suffer(self, fault):
            self.region = self.random.choice(REGIONS)
            self.recorder.note("fault", what=fault, region=self.region)
            print(" ", fault, self.region, f"{time.monotonic():.0f}", end="")
            with self.cluster.troubled():
                time.sleep(3)
                getattr(self, fault)()
            self.cluster.await_health()
            self.reopen_writers()

    trial = Troubled(folder, seed, 50)
    trial.cluster = Weather(folder / "cluster", seed, has_clocks=has_clocks)
    trial.run(["kill_a_node", "kill_the_leader", "pause_a_head", "wipe_all_but_one", "kill_every_node", "isolate_a_region", "fail_over_alone",
               "kill_and_freeze_clients", "fence_writers", "kill_and_freeze_members", "everything_at_once"])
    return [] if main.report(folder, forge=False) else ["see above"]


def run(load, seed, has_clocks):
    folder = Path(tempfile.mkdtemp(prefix="sennit-audit-"))
    Cluster.excuses_slow_nodes = True
    if load == "trial":
        problems = run_trial(folder, seed, has_clocks)
    else:
        kind = getattr(__import__(load), {"kafka_clients": "Shop"}.get(load, load.title()))
        with Weather(folder / "cluster", seed, "--lanes", "5", has_clocks=has_clocks) as cluster:
            problems = kind(cluster, seed).run()
    problems += [f"{log.parent.name} panicked" for log in folder.glob("cluster/*/node.log") if b"panicked" in log.read_bytes()]
    for problem in problems[:30]:
        print("  BROKEN", problem[:1000])
    print(f"{len(problems)} problems. The cluster is in {folder}" if problems else "Every check passed.")
    if not problems:
        shutil.rmtree(folder)
    return bool(problems)


if __name__ == "__main__":
    sys.exit(run(sys.argv[1], int(sys.argv[2]), "no-clocks" not in sys.argv))
