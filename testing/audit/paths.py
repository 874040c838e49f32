"""Cuts random sets of links that leave a two-way path between all regions, and times entries on every lane.

Usage: SENNIT_BINARY=... python paths.py SEED SECONDS REGIONS NODES
"""

import shutil
import sys
import tempfile
import threading
import time
from itertools import count, pairwise, permutations
from pathlib import Path
from random import Random

import sennit
from deployment import region_of
from weather import Weather

LANES = 8


def main(seed, seconds, many, size):
    random, folder = Random(seed), Path(tempfile.mkdtemp(prefix="sennit-paths-"))
    regions = ["east", "central", "far", "south", "north"][:many]
    with Weather(folder / "cluster", seed, "--lanes", LANES, sizes=dict.fromkeys(regions, size), has_clocks=False) as cluster:
        clients = {region: sennit.connect(cluster.file, region=region, timeout=5) for region in regions}
        seen = {region: {} for region in regions}

        def tail(region):
            for entry in clients[region].session().read(list(range(LANES)), follow=True):
                seen[region][entry.data.decode()] = time.monotonic()

        def exchange(word, patience=10):
            sent, began = {}, time.monotonic()
            for region, client in clients.items():
                try:
                    for shards in [*range(LANES), list(range(LANES))]:
                        client.session().append(shards, name := f"{word} {region} {shards}")
                        sent[name] = (region, time.monotonic())
                except sennit.SennitError as error:
                    print(f"   FAILED in {region}: {error}")
            appended = time.monotonic()
            while (missing := {(origin, region) for name, (origin, _) in sent.items() for region in regions if name not in seen[region]}) \
                    and time.monotonic() < appended + patience:
                time.sleep(0.05)
            print(f"   appends {appended - began:.1f} s, delivery {time.monotonic() - appended:.1f} s", f"STUCK {sorted(missing)}" if missing else "")
            return missing

        for region in regions:
            threading.Thread(target=tail, args=[region], daemon=True).start()
        remote = {link for link in cluster.proxies if region_of(link[0]) != region_of(link[1])}
        deadline = time.monotonic() + seconds
        for turn in count():
            if time.monotonic() > deadline:
                break
            order, kept, inner = random.sample(regions, many), set(), set()
            mode, extra = random.choice(["whole", "single", "single"]), random.choice(["", "", "one-way", "inner"])
            bridges = []
            for a, b in pairwise(order):
                x, y = random.choice(cluster.nodes(a)), random.choice(cluster.nodes(b))
                bridges += [x, y]
                kept |= {(x, y), (y, x)} if mode == "single" else cluster.between(a, b) | cluster.between(b, a)
            if extra == "one-way":
                kept |= {link for link in sorted(remote) if random.random() < 0.3}
            if extra == "inner":
                x, y = random.choice(list(permutations(cluster.nodes(random.choice(regions)), 2)))
                inner = {(x, y), random.choice([(x, y), (y, x)])}
            victim = random.choice([node for node in cluster.nodes() if node not in bridges])
            blow = random.choice(["restart", "kill", "power"])
            print(turn, time.strftime("%T"), mode, order if mode == "whole" else bridges, extra, inner or "", "then", blow, victim)
            cluster.cut((remote - kept) | inner)
            time.sleep(3)
            if not exchange(f"{turn}a"):
                victims = cluster.nodes(region_of(victim)) if blow == "power" else [victim]
                cluster.kill(victims)
                for node in victims * (blow != "kill"):
                    cluster.start(node)
                exchange(f"{turn}b")
                if blow == "kill":
                    cluster.start(victim)
            cluster.cut(set())
            exchange(f"{turn}c")
            cluster.await_health()
    shutil.rmtree(folder)


if __name__ == "__main__":
    Weather.excuses_slow_nodes = True
    main(*map(int, sys.argv[1:]))
