"""The promised times, under a light load that leaves the cores room. Usage: times.py [SEED]"""
import json
import os
import random
import signal
import statistics
import subprocess
import sys
import time
from collections import defaultdict

import sennit
from script import background, children, main, wait_until

REGIONS, R = ["east", "central", "far"], random.Random(int(sys.argv[1]) if sys.argv[1:] else 1)
MEMBER = """
import sennit, sys, time
client = sennit.connect(sys.argv[1], region=sys.argv[2])
member = client.session().join_group("g", client.topic("t"))
while True:
    try:
        member.batch()
        member.commit()
        print(time.monotonic(), flush=True)
    except sennit.SennitError:
        member.rewind()
"""


def case(folder):
    file, took = str(folder / "cluster.toml"), defaultdict(list)
    dev = subprocess.Popen([os.environ["SENNIT"], "dev", "--dir", folder, "--port", os.environ["PORT"], "--nodes", "3", "--lanes", "3"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def cli(*words):
        return subprocess.run([os.environ["SENNIT"], "--cluster", file, *map(str, words)], capture_output=True, text=True, timeout=90)

    def fault(*words):
        assert not (done := cli("fault", *words)).returncode, done

    def settle():
        assert not (done := cli("status", "--wait", 40)).returncode, done.stdout
        time.sleep(1)

    try:
        assert wait_until(lambda: not cli("status").returncode, 60)
        clients, appends, seen, commits = {it: sennit.connect(file, region=it) for it in REGIONS}, defaultdict(list), defaultdict(list), {}
        topics = {it: clients[it].create_topic("t", 6) for it in REGIONS}
        settle()

        def write(region, number):
            session = clients[region].session()
            while True:
                began, shards = time.monotonic(), [topics[region].shard(it) for it in random.sample(range(6), 1 + number)]
                try:
                    session.append(shards, str(began))
                    appends[region].append((began, time.monotonic()))
                except sennit.SennitError:
                    pass
                time.sleep(0.03)

        def read(region):
            for entry in clients[region].session().read(topics[region], follow=True):
                seen[region, entry.origin].append((float(entry.data), time.monotonic()))

        def member(region):
            children.append(process := subprocess.Popen([sys.executable, "-c", MEMBER, file, region], stdout=subprocess.PIPE))
            commits[process] = []
            background(lambda: [commits[process].append(float(line)) for line in process.stdout])

        def slowest(region, since):
            return max(end - began for began, end in appends[region] if end > since)

        for region in REGIONS:
            background(write, region, 0), background(write, region, 1), background(read, region)
        member("east")
        time.sleep(3)
        member("east"), member("far")
        for region in REGIONS:
            took["14 median_append", 0.075].append(statistics.median(end - began for began, end in appends[region]))
        for how in signal.SIGKILL, signal.SIGSTOP, signal.SIGKILL:
            time.sleep(2)
            worker, began = max(commits, key=lambda it: commits[it][-1:]), time.monotonic()
            worker.send_signal(how)
            del commits[worker]
            wait_until(lambda: any(it[-1:] > [began] for it in commits.values()), 20)  # noqa: B023
            took["100 takeover", 5].append(time.monotonic() - began)
            member("east")
        for seconds in 1, 3, 12:
            region, began = R.choice(REGIONS), time.monotonic()
            others = [it for it in REGIONS if it != region]
            for other in others:
                fault("split", region, other)
            cut = time.monotonic()
            time.sleep(seconds)
            took["118 status_sees_a_split", 0].append(int(seconds > 5 and not cli("status").returncode))
            fault("heal")
            healed = time.monotonic()
            time.sleep(5)
            for pair in [(region, it) for it in others] + [(it, region) for it in others]:
                held_up = [at for sent, at in seen[pair] if cut < sent < healed] or [healed + 99]
                took["48 first_entry_after_a_heal", 1].append(min(held_up) - healed)
                took["10 backlog_after_a_heal", 5].append(max(held_up) - healed)
            took["9,11,44 append_in_a_split", 1] += [slowest(it, began) for it in REGIONS]
        for how, mend in ("kill", "restart"), ("pause", "resume"), ("slow-disk", "heal"), ("stop", "restart"):
            settle()
            lane, began = R.choice(json.loads(cli("status", "--json").stdout)["lanes"]), time.monotonic()
            fault(how, lane["head"])
            if how == "stop":
                took["245 stop", 10].append(time.monotonic() - began)
            time.sleep(3)
            if how == "slow-disk":
                took["51 status_names_a_slow_node", 0].append(int(lane["head"] not in cli("status").stdout.split("\n\n")[-1] and not cli("status").returncode))
            fault(mend, *[lane["head"]] * (mend != "heal"))
            took["50,51 append_in_a_failover", 2].append(slowest(lane["region"], began))
        settle()
        nodes = [f"east-{n}" for n in (1, 2, 3)]
        for other in REGIONS[1:]:
            fault("split", "east", other)
        for how in "kill", "restart":
            for node in nodes:
                fault(how, node)
        began = time.monotonic()
        wait_until(lambda: appends["east"][-1][1] > began, 20)
        # The wait of 1.5 s, and 2 s for the start, the election and the client's return.
        took["46,53 append_after_a_power_cut_in_a_split", 3.5].append(time.monotonic() - began)
    finally:
        dev.terminate()
        dev.wait(30)
    late = [name for (name, limit), its in took.items() if max(its) > limit]
    for (name, limit), its in took.items():
        print("BROKEN" if name in late else "kept  ", name, len(its), "chances", f"worst {max(its):.3f} s of {limit} s" * bool(limit))
    return late


main(case, seconds=240)
