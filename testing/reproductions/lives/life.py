"""A cluster's life under load and faults: raises, trims, retention, steered groups, a region that joins and one that is retired.

Usage: life.py SEED [SECONDS] [--no-join] [--no-retire] [--one-node] [--sparse] [--long] [--lose] [--at-once | --replace]. life_judge.py judges the record, which is kept if KEEP is set.
"""
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import life_judge
import sennit
from deployment_rig import Deployment
from script import background, children, main, say, wait_until

SEED, SECONDS = int(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] and sys.argv[2].isdigit() else 150
NODES = 1 if "--one-node" in sys.argv else 3
os.environ["SLOWER"] = "40" if "--sparse" in sys.argv else "1"
R, OLD = random.Random(SEED), ["east", "central", "far"]


class Life:
    def __init__(self, folder):
        self.folder, self.procs, self.count, self.clients, self.lock = folder, {}, 0, {}, threading.Lock()
        (folder / "record").mkdir()
        self.out = open(folder / "record/main.jsonl", "a", buffering=1)
        self.plan = {"phase": 0, "regions": list(OLD), "groups": {}}
        self.cluster = Deployment(folder, dict.fromkeys(OLD, NODES), ("--lanes", 3, "--shards", 8), relayed=True, spare=[f"south-{n + 1}" for n in range(NODES)]).deploy()

    def note(self, event, **fields):
        self.out.write(json.dumps({"e": event, "t": time.monotonic(), "p": "main", **fields}) + "\n")
        if event not in ("final", "status"):
            say(event, str(fields)[:200])

    def publish(self):
        with self.lock:
            (self.folder / "plan.new").write_text(json.dumps(self.plan))
            (self.folder / "plan.new").replace(self.folder / "plan.json")

    def client(self, region):
        if region not in self.clients:
            self.clients[region] = self.cluster.connect(region, timeout=8)
        return self.clients[region]

    def spawn(self, role, region, slot=0):
        self.count += 1
        command = [sys.executable, Path(__file__).with_name("life_clients.py"), self.folder, role, region, f"{region[0]}{role[:2]}{self.count}"]
        self.procs[role, region, slot] = subprocess.Popen(command, stderr=open(self.folder / "clients.log", "a"))
        children.append(self.procs[role, region, slot])

    def staff(self, region):
        for role, slot in ("witness", 0), ("write", 0), ("members", 0), ("members", 1):
            self.spawn(role, region, slot)

    def group(self, name, topics, order, kind, start="beginning", each=1, stays=(2, 6, 20), rests=(0, 1, 4), short=False, create=True):
        spec = {"topics": topics, "order": order, "kind": kind, "start": start, "each": each, "stays": stays, "rests": rests, "short": short, "rival": not create}
        if SEED % 2 and name == ["wild", "reset", "forcedkeys", "everyshort", "skip"][SEED // 2 % 5]:
            spec |= {"each": 8, "stays": (10, 40), "rests": (0, 1)}
        if create:
            client = self.client(R.choice(OLD))
            client.session().join_group(name, [client.topic(it) for it in topics], order=order).leave()
            if kind == "every":
                client.move_group(name, every_region=True)
            if short:
                client.set_retention(f"_group.{name}", "default")
        self.note("group", name=name, **spec)
        self.plan["groups"][name] = spec

    def begin(self):
        self.cluster.must("admin", "set", "--retain-age", f"{life_judge.AGES['brief']}s")
        east = self.client("east")
        for name, retain in {"orders": "forever", "pay": "forever", "cut": "forever", "results": "forever", "bank": "forever", "brief": None, "longer": None, "shorter": "forever", "aged": f"{life_judge.AGES['aged']}s"}.items():
            self.note("topic", name=name, first=east.create_topic(name, 2, retain).shard(0))
        assert wait_until(lambda: all(len(self.client(it).topics()) == 9 for it in OLD), 20)
        both = ["orders", "pay"]
        jobs = [
            (("causal", both, "causal", "strict"), {}), (("keys", both, "per-key", "strict"), {}),
            (("short", both, "per-key", "strict"), {"short": True, "start": "oldest"}), (("brief", ["brief"], "causal", "strict"), {}),
            (("mixed", ["aged", "brief", "cut", "orders"], "per-key", "strict"), {}), (("bank", ["bank"], "causal", "strict"), {"rests": (4, 9), "stays": (1, 3)}),
            (("every", both, "per-key", "every"), {}), (("everyshort", both, "causal", "every"), {"short": True}),
            (("forced", both, "causal", "forced"), {}), (("forcedkeys", both, "per-key", "forced"), {"short": True}),
            (("jumps", both, "causal", "jumps"), {"short": SEED % 3 == 0}), (("cycle", both, "per-key", "cycle"), {"short": SEED % 4 == 0, "stays": (1, 2), "rests": (4, 9, 14)}), (("everybrief", ["brief", "aged"], "per-key", "every"), {"start": "oldest"}), (("wild", both, "per-key", "wild"), {}), (("reset", both, "per-key", "reset"), {}), (("skip", both, "per-key", "skip"), {"rests": (2, 8), "stays": (1, 3)}),
        ] + [(("large", both, "per-key", "strict"), {"each": 8, "stays": (10, 40), "rests": (0, 1)})] * (SEED % 4 == 1)
        for thread in [background(lambda it=it: self.group(*it[0], **it[1])) for it in jobs]:
            thread.join()
        assert len(self.plan["groups"]) == len(jobs)
        time.sleep(1)
        self.plan["http"] = {it: [port + 1000 for node, port in self.cluster.planned.items() if node.startswith(it)] for it in [*OLD, "south"]}
        self.publish()
        for region in OLD:
            self.staff(region)
        self.spawn("hop", "east")

    def steer(self):
        dice = random.Random(SEED + 1)
        while not self.plan["phase"]:
            time.sleep(dice.random() * 2)
            background(self.order, dice.choice(["move"] * 4 + ["force", "force", "wild", "wild", "reset", "skip", "skip", "raise", "new", "jump", "jump", "retain", "delete", "delete", "temp", "temp", "temp", "drop"]), dice.choice(self.plan["regions"]))

    def order(self, what, region):
        groups, began, more = self.plan["groups"], time.monotonic(), {}
        if self.plan["phase"]:
            return
        try:
            client = self.client(region)
            if what == "raise":
                topic = client.describe_topic(random.choice(["orders", "pay", "brief", "aged", "cut", "bank"]))
                more = {"topic": topic.name, "count": min(16, topic.shard_count * 2)}
                client.resize_topic(topic.name, more["count"])
            elif what == "new" and len(groups) < 22:
                self.group(f"new{int(began * 1000) % 10**6}", ["orders", "pay"], random.choice(["causal", "per-key"]), "strict", random.choice(["end", "end", "oldest"]), create=False)
                self.publish()
            elif what == "move":
                more = {"group": random.choice([name for name, it in list(groups.items()) if it["kind"] != "every"])}
                client.move_group(more["group"])
            elif what == "force":
                more = {"group": random.choice(["forced", "forcedkeys"])}
                client.move_group(more["group"], force=True)
            elif what == "wild":
                more = {"group": "wild", "every": random.random() < 0.5}
                client.move_group("wild", force=not more["every"], every_region=more["every"])
            elif what == "reset":
                more = {"group": "reset"}
                client.reset_group("reset", "beginning")
            elif what == "jump":
                more = {"group": "jumps", "how": random.choice(["end", "end", "beginning", "force", "every"])}
                if more["how"] in ("force", "every"):
                    client.move_group("jumps", force=more["how"] == "force", every_region=more["how"] == "every")
                else:
                    client.reset_group("jumps", more["how"])
            elif what == "delete":
                more = {"group": "cycle"}
                client.delete_group("cycle")
            elif what == "temp":
                topic = client.create_topic(random.choice(["temp1", "temp2"]), random.choice([2, 2, 4]), "forever")
                more = {"life": topic.shard(0), "name": topic.name}
                more["stamp"] = str(client.session().append(topic, str(topic.shard(0)), key="k"))
            elif what == "drop":
                topic = client.describe_topic(random.choice(["temp1", "temp2"]))
                more = {"life": topic.shard(0), "name": topic.name}
                client.delete_topic(topic.name, force=True)
            elif what == "retain":
                more = {"topic": random.choice(["longer", "shorter"])}
                client.set_retention(more["topic"], {"longer": "forever", "shorter": "25s"}[more["topic"]])
            elif what == "skip":
                for entry in client.session().read(client.topic("pay"), last=1):
                    more = {"id": entry.data.decode()}
                    more["answer"] = client.skip_entry("skip", entry.stamp)
            self.note("order", what=what, region=region, began=began, ok=True, **more)
        except sennit.SennitError as error:
            self.note("order", what=what, region=region, began=began, ok=False, text=str(error)[:200], **more)

    def fault(self):
        cluster, regions = self.cluster, self.plan["regions"]
        region, kind = R.choice(regions), R.choice(["kill", "pause", "wipe", "power", "isolate", "isolate", "isolate", "link", "all", "member", "member", "writer"])
        node, seconds = R.choice(cluster.nodes(region)), R.choice([1, 2, 4, 7])
        if kind == "isolate" and R.random() < 0.2:
            seconds = 25
        if "--long" in sys.argv and R.random() < 0.5:
            kind, seconds = R.choice(["isolate", "all"]), 32
        self.note("fault", kind=kind, region=region, node=node, seconds=seconds)
        if kind in ("kill", "wipe", "power"):
            nodes = cluster.nodes(region) if kind == "power" else [node]
            wipes = kind == "wipe" and NODES > 1 and not cluster.run("status", "--wait", 3).returncode
            cluster.kill(*nodes)
            if wipes:
                shutil.rmtree(cluster.data(node))
            time.sleep(min(seconds, 4))
            cluster.start(*nodes)
        elif kind == "pause":
            cluster.send(signal.SIGSTOP, node)
            time.sleep(seconds)
            cluster.send(signal.SIGCONT, node)
        elif kind in ("member", "writer"):
            key = ("members", region, R.randrange(2)) if kind == "member" else ("write", region, 0)
            if R.random() < 0.5:
                self.procs[key].kill()
                time.sleep(seconds)
                self.spawn(*key)
            else:
                self.procs[key].send_signal(signal.SIGSTOP)
                time.sleep(seconds)
                self.procs[key].send_signal(signal.SIGCONT)
        else:
            cluster.cut(*{"isolate": [(region, "*")], "link": [R.sample(regions, 2)], "all": [(it, "*") for it in regions]}[kind])
            time.sleep(seconds)
            cluster.cut()
        self.note("mended")
        time.sleep(R.choice([0.3, 1, 3]))

    def join(self):
        cluster = self.cluster
        self.note("joining")
        cluster.run("status", "--wait", 20)
        old, before = cluster.running(), shutil.copy(cluster.file, cluster.home / "before.toml")
        new = [cluster.add_node("south") for _ in range(NODES)]
        cluster.install(*new)
        cluster.start(*new)
        for number in range(NODES):
            nodes = old[number::NODES]
            cluster.install(*nodes)
            cluster.stop(*nodes)
            cluster.start(*nodes)
            cluster.run("status", "--wait", 10, "--excuse-differing-files", file=before)
        assert wait_until(lambda: not cluster.show("admin", "found", "--region", "south").returncode, 30)
        self.note("founded")
        self.plan["regions"].append("south")
        self.publish()
        self.staff("south")

    def retire(self):
        region = R.choice(OLD)
        self.note("retiring", region=region)
        flags = ["--accept-loss", "--region", next(it for it in OLD if it != region)] if "--lose" in sys.argv else []
        if flags:
            self.cluster.cut((region, R.choice(self.plan["regions"])), (region, "south"), *[(region, "*")] * R.randrange(2))
            time.sleep(R.choice([0.2, 2]))
            self.cluster.kill(*self.cluster.nodes(region))
            self.cluster.cut()
        assert wait_until(lambda: not self.cluster.show("admin", "retire", region, "--yes", *flags).returncode, 60)
        self.note("retired", region=region, is_lost=bool(flags))
        self.plan["regions"].remove(region)
        self.publish()
        time.sleep(2)
        for key, process in self.procs.items():
            if key[1] == region and key[0] != "hop":
                process.kill()
        self.cluster.kill(*self.cluster.nodes(region))

    def run(self):
        self.begin()
        background(self.steer)
        steps = [(0.4, self.join), (0.35, self.retire), (0.25, None)]
        if "--at-once" in sys.argv:
            steps = [(0.55, self.join), (0, self.retire), (0.45, None)]
        elif "--replace" in sys.argv:
            steps = [(0.4, self.retire), (0.15, self.join), (0.45, None)]
        for share, then in steps:
            until = time.monotonic() + SECONDS * share
            while time.monotonic() < until:
                self.fault()
            if then and f"--no-{then.__name__}" not in sys.argv:
                then()
        self.plan["phase"] = 1
        self.publish()
        self.note("quiet")
        done = self.cluster.run("status", "--wait", 30)
        self.note("status", code=done.returncode, text=done.stdout[-3000:])
        time.sleep(8)
        regions = self.plan["regions"]

        def describe(region, name):
            done = self.cluster.run("group", "describe", name, "--json", "--region", region)
            return json.loads(done.stdout) if done.stdout.startswith("{") else {"failed": done.stderr}

        deadline, waiting = time.monotonic() + 40, [(region, name) for region in regions for name in self.plan["groups"]]
        while waiting and time.monotonic() < deadline:
            waiting = [it for it in waiting if (said := describe(*it)).get("lag_entries") and said.get("is_readable", True)]
            time.sleep(1)
        for region in regions:
            for name in self.plan["groups"]:
                self.note("final", what="group", region=region, name=name, said=describe(region, name))
        self.plan["phase"] = 3
        self.publish()
        time.sleep(2)
        for region in regions:
            client = self.cluster.connect(region)
            for names in ["orders", "pay", "results"], ["cut"], ["longer"]:
                entries = client.session().read([client.topic(it) for it in names], start="oldest" if len(names) == 1 else "beginning")
                self.note("final", what=names[0], region=region, entries=[[it.data.decode(), str(it.stamp), it.origin, it.shards] for it in entries])
            temps = {it.name: [it.shard(0), it.shard_count, sorted([str(each.stamp), int(each.data)] for each in client.session().read(it))] for it in client.topics() if it.name.startswith("temp")}
            self.note("final", what="temps", region=region, temps=temps, retains={it.name: it.retain for it in client.topics()})
            self.note("final", what="counts", region=region, counts={it.name: it.shard_count for it in client.topics()})
        self.note("final", what="panics", panics=self.cluster.panics())


def case(folder):
    say("folder", folder)
    Life(folder).run()
    if os.environ.get("RECORD"):
        shutil.copytree(folder / "record", os.environ["RECORD"], dirs_exist_ok=True)
    return life_judge.judge(folder / "record")


main(case, seconds=SECONDS + 330)
