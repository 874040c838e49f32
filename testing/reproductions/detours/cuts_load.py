"""Atomic, guarded and keyed appends and dying clients, while a region's links are cut. Usage: cuts_load.py SEED NODES SECONDS [REGIONS]

Seeds from 100 on add restarts, pauses and empty disks. From 200 on, each restart also changes `replicas`.
It prints the worst append-then-read in each phase.
"""
import collections
import itertools
import json
import pathlib
import random
import signal
import subprocess
import sys
import threading
import time

import sennit
from cut_rig import CutCluster
from plain_rig import run

SEED, NODES, SECONDS = map(int, sys.argv[1:4])
REGIONS = ["east", "far"][: int(sys.argv[4]) if sys.argv[4:] else 1]
SHARDS, WINDOW = list(range(12)), 45
SETTINGS = '[storage]\nsegment_bytes = "256KiB"\n[tuning]\nepoch = "50ms"\n'
ops, complaints, counts, reads, stop, ids = {}, [], collections.Counter(), [], threading.Event(), itertools.count()
now, tails = time.monotonic, {region: [] for region in REGIONS}


def complain(promise, text):
    counts[f"BROKEN {promise}"] += 1
    complaints.append(text)
    if counts[f"BROKEN {promise}"] <= 4:
        print(time.strftime("%T"), "BROKEN", promise, str(text)[:900], flush=True)


def new_op(region, shards, **more):
    op = {"id": f"op{next(ids)}", "region": region, "shards": sorted(shards), "began": now(), "stamps": set(), "outcomes": [], **more}
    ops[op["id"]] = op
    return op


def acknowledge(op, stamp):
    op["stamps"].add(str(stamp))
    op.setdefault("acked", now())


def send(session, op, **options):
    try:
        acknowledge(op, session.append(op["shards"], op["id"], idempotency_key=op.get("key"), **options))
        outcome = "ok"
    except sennit.SennitError as error:
        outcome = type(error).__name__ + "+conflict" * bool(getattr(error, "conflict", None))
        if isinstance(error, sennit.KeyReused) or op.get("key") and isinstance(error, sennit.Refused):
            complain(37, (op, error))
        if "conflict" not in outcome:
            counts[str(error)[:70]] += 1
    op["outcomes"].append(outcome)
    counts[outcome] += 1


def mover(cluster, region, rng):
    session = cluster.connect(region, timeout=rng.choice([1, 10])).session()
    while not stop.wait(0.06):
        send(session, new_op(region, rng.sample(SHARDS, rng.randint(1, 5))))


def repeater(cluster, region, rng):
    client, mine = cluster.connect(region, timeout=1.5), []
    while not stop.wait(0.06):
        mine = [op for op in mine if op["key"].startswith("k1") or now() - op["began"] < WINDOW - 15]
        if not mine or rng.random() < 0.4:
            op = new_op(region, rng.sample(SHARDS, rng.randint(1, 3)))
            op["key"] = rng.choice([client.new_key(), f"undated:{op['id']}"])
            mine.append(op)
        else:
            op = rng.choice(rng.choice([mine, mine[-5:]]))
        if rng.random() < 0.5:
            send(client.session(), op)
            continue
        try:
            path = "/v1/append?shards=" + ",".join(map(str, op["shards"]))
            status, answer = cluster.http(rng.choice(cluster.nodes(region)), path, op["id"].encode(), {"Idempotency-Key": op["key"]}, 1.5)
        except Exception:
            status = 0
        counts[f"http {status}"] += 1
        op["outcomes"].append(status)
        if status == 200:
            acknowledge(op, answer["stamp"])
        elif status == 422:
            complain(35, (op, answer))


def batcher(cluster, region, rng):
    client = cluster.connect(region)
    while not stop.wait(0.5):
        shards, key = rng.sample(SHARDS, rng.randint(1, 2)), client.new_key()
        batch = [new_op(region, shards) for _ in range(5)]
        body, path = json.dumps([{"data": op["id"]} for op in batch]).encode(), "/v1/append/batch?shards=" + ",".join(map(str, shards))
        for _ in range(4):
            try:
                status, answer = cluster.http(rng.choice(cluster.nodes(region)), path, body, {"Idempotency-Key": key}, 1)
            except Exception:
                continue
            counts[f"batch {status}"] += 1
            for op, stamp in zip(batch, answer.get("stamps") or [], strict=False):
                if stamp:
                    acknowledge(op, stamp)


def teller(cluster, region, rng):
    client, bookmark, seen = cluster.connect(region, timeout=2), None, None
    session = client.session()
    while not stop.wait(0.06):
        try:
            if not bookmark or rng.random() < 0.6:
                reader = session.read(SHARDS, start=bookmark)
                seen, bookmark = [seen, *(entry.data.decode() for entry in reader)][-1], reader.bookmark
        except sennit.ReadError:
            continue
        tags, guards = [rng.choice("abcdef")] * (rng.random() < 0.8), [rng.choice("abcdef")]
        op = new_op(region, rng.sample(SHARDS[:6], rng.randint(1, 3)), tags=tags, guards=tags + guards, seen=seen)
        op["key"] = rng.choice([None, client.new_key()])
        for _ in range(2 if op["key"] else 1):
            send(session, op, tag=tags, guard=guards, unless_changed=bookmark)
        if op["outcomes"] == ["ok", "OutcomeUnknown+conflict"]:
            complain(68, op)


def prober(cluster, region, rng):
    """New clients and HTTP read the last entries of some shards, or all of one."""
    while not stop.wait(0.3):
        shards, began, last = rng.sample(SHARDS, rng.randint(1, 2)), now(), rng.choice([5, 5, 50, 500])
        try:
            if rng.random() < 0.5:
                last = rng.choice([last] * 8 + [None])
                got = [e.data.decode() for e in cluster.connect(region, timeout=2).session().read(shards, last=last)]
            else:
                path = f"/v1/read?shards={','.join(map(str, shards))}&last={last}"
                status, answer = cluster.http(rng.choice(cluster.nodes(region)), path, timeout=2)
                if status != 200 and not answer["retryable"]:
                    complain(31, answer)
                if status != 200 or not answer["at_end"]:
                    continue
                got = [e["data"] for e in answer["entries"]]
            reads.append((region, shards, began, last, got))
        except sennit.ReadError as error:
            if not error.retryable:
                complain(31, error)
        except Exception:
            pass


def tail(cluster, region, into):
    try:
        for entry in cluster.connect(region).session().read(SHARDS, follow=True):
            into.append(entry.data.decode())
    except sennit.SennitError as error:
        complain(31, error)


WRITER = """
import random, sennit, sys, time
session = sennit.connect(sys.argv[1], region="east").session()
print(flush=True)
for n in range(5000):
    shards = sorted(random.sample(range(12), 3))
    session.submit(shards, f"dead{sys.argv[2]}-{n}:" + ",".join(map(str, shards)))
    time.sleep(0.004)
"""
waits = {}


def canary(cluster, region, rng):
    session = cluster.connect(region, timeout=20).session()
    while not stop.wait(0.1):
        op = new_op(region, SHARDS)
        wait = waits[op["id"]] = [now(), None]
        send(session, op)
        try:
            list(session.read(SHARDS, last=1))
        except sennit.SennitError:
            pass
        wait[1] = now()


def phase(name, seconds):
    began = now()
    time.sleep(seconds)
    worst = max([(end or now()) - max(at, began) for at, end in list(waits.values()) if not end or end > began], default=0)
    lag = 0
    for tailed in tails.values():
        have = set(tailed)
        lag = max([lag] + [now() - op["acked"] for op in list(ops.values()) if "acked" in op and op["id"] not in have])
    print(time.strftime("%T"), f"{name}: worst {worst:.1f} lag {lag:.1f}", "SLOW" * (max(worst, lag) > 2), flush=True)
    return max(worst, lag)


def hurt(cluster, rng):
    nodes = cluster.nodes("east")
    status = cluster.status()
    leader, epoch = status["regions"][0]["leader"], status["epoch_lanes"][0]["head"]
    writer = subprocess.Popen([sys.executable, "-c", WRITER, cluster.file, str(next(ids))], stdout=subprocess.PIPE)
    writer.stdout.readline()
    time.sleep(0.3)
    name, ends = f"(leader {leader} epoch {epoch})", []
    for _ in range(rng.choice([1, 1, 2]) if NODES > 3 else 1):
        a = rng.choice([leader, epoch, None, None]) or rng.choice(nodes)
        b, how = rng.choice([it for it in nodes if it != a]), rng.choice(["both", "one", "reject", "reject-one"])
        if how == "both":
            cluster.cut([a], [b])
        elif how == "one":
            cluster.relays.cut.add((a, b))
        else:
            cluster.relays.reject(a, b)
            if how == "reject":
                cluster.relays.reject(b, a)
        name, ends = name + f" {how} {a}>{b}", ends + [a, b]
    writer.kill() if rng.random() < 0.5 else writer.send_signal(signal.SIGSTOP)
    worst = phase(name, 5)
    writer.kill()
    writer.wait()
    if SEED >= 100:
        step, node = rng.choice(["kill", "pause", "wipe", "power", "term"]), rng.choice(ends + nodes + [leader or a])
        if SEED >= 200:
            step = rng.choice([step, "power", "power"])
        if step == "power":
            cluster.kill(*nodes)
        else:
            if step == "term":
                cluster.processes[node].terminate()
            else:
                cluster.pause(node) if step == "pause" else cluster.kill(node)
            if step == "wipe":
                cluster.wipe(node)
            if phase(f"   {step} {node}", 4) > 3.5:
                print(cluster.status()["problems"])
                phase("   still", 6)
        for it in nodes:
            cluster.resume(it)
            if cluster.processes[it].poll() is not None:
                if SEED >= 200:
                    file = pathlib.Path(cluster.home, it, "node.toml")
                    file.write_text(file.read_text().split("replicas =")[0] + f"replicas = {[5, 2, 5, 3][counts['faults'] % 4]}\n")
                cluster.start(it)
        worst = phase(f"   back from {step}", 5)
    if worst > 4.5:
        print(cluster.status()["problems"])
        phase("   still", 6)
    cluster.heal()
    phase("   healed", 1.5)
    done = cluster.run("status", "--wait", 40, "--excuse-differing-files")
    if done.returncode:
        complain(52, cluster.status()["problems"])
    return not done.returncode


def judge(cluster, region, tailed):
    session = cluster.connect(region).session()
    log = [(e.data.decode(), e.stamp, sorted(e.shards)) for e in session.read(SHARDS)]
    order = [name for name, *_ in log]
    for name in order:
        if name.startswith("dead"):
            shards = [int(it) for it in name.split(":")[1].split(",")]
            ops[name] = {"id": name, "region": "east", "shards": shards, "began": 0, "stamps": set(), "outcomes": []}
    place = {name: n for n, name in enumerate(order)}
    if len(place) != len(order):
        complain(7, [ops[name] for name, n in collections.Counter(order).items() if n > 1])
    if tailed != order:
        complain(20, f"{region}: the tail has {len(tailed)} entries, and the replay {len(order)}")
    for shard in SHARDS:
        if [e.data.decode() for e in session.read(shard)] != [name for name in order if shard in ops[name]["shards"]]:
            complain(4, f"{region}: shard {shard}")
    for name, stamp, shards in log:
        if shards != ops[name]["shards"] or ops[name]["stamps"] - {str(stamp)}:
            complain(19, (ops[name], stamp, shards))
    for name, op in ops.items():
        if op["stamps"] and name not in place:
            complain(176, (region, op))
        if name in place and op["outcomes"] in (["Refused"], ["Conflict+conflict"]):
            complain(34, op)
    guarded = [op for op in ops.values() if op.get("guards") and op["region"] == region and op["id"] in place]
    for op in guarded:
        first = place[op["seen"]] + 1 if op["seen"] else 0
        for other in (ops[name] for name in order[first : place[op["id"]]]):
            if other["region"] == region and set(other.get("tags", [])) & set(op["guards"]) and set(other["shards"]) & set(op["shards"]):
                complain(63, (op, other))
    began = dict.fromkeys(SHARDS, 0)
    for op in (ops[name] for name in order if ops[name]["region"] == region):
        for shard in op["shards"]:
            if op.get("acked", 1e18) < began[shard]:
                complain(21, op)
            began[shard] = max(began[shard], op["began"])
    cache = {}
    for _, shards, at, last, got in (read for read in reads if read[0] == region):
        key = frozenset(shards)
        if key not in cache:
            cache[key] = [name for name in order if key & set(ops[name]["shards"])]
        whole = cache[key]
        end = whole.index(got[-1]) + 1 if got and got[-1] in place else 0
        if got != whole[end - len(got) : end] or len(got) < min(last or end, end):
            complain(3, (shards, last, got[-3:]))
        elif any(ops[name]["region"] == region and ops[name].get("acked", 1e18) < at for name in whole[end : end + 300]):
            complain(29, (shards, last, got[-3:]))
    print(region, len(order), "entries,", len(guarded), "guarded,", len(reads), "reads")


def scenario(_):
    rng = random.Random(SEED)
    cluster = CutCluster(dict(zip(REGIONS, [NODES, 3], strict=False)), 6, lambda a, b: a[0] == b[0] == "e", SETTINGS)
    print(cluster.home)
    roles = [mover, repeater, batcher, teller, teller, prober, canary]
    threads = [threading.Thread(target=role, args=(cluster, it, random.Random(rng.random()))) for it in REGIONS for role in (roles if it == "east" else [mover])]
    for thread in threads + [threading.Thread(target=tail, args=(cluster, it, tails[it])) for it in REGIONS]:
        thread.start()
    time.sleep(2)
    end = now() + SECONDS
    while now() < end and hurt(cluster, rng):
        counts["faults"] += 1
    stop.set()
    for thread in threads:
        thread.join()
    time.sleep(4)
    for node in cluster.names:
        with open(f"{cluster.home}/{node}/log") as log:
            text = log.read()
        if "panicked" in text or cluster.processes[node].poll() is not None:
            complain(62, (node, text[text.find("panicked") :][:400], text[-400:]))
    print(dict(counts))
    for region in REGIONS:
        judge(cluster, region, tails[region])
    return complaints


run(scenario, seconds=285)
