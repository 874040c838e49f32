"""Atomic, guarded and keyed appends while nodes come back with old or empty disks. Usage: old_disks_load.py SEED NODES SECONDS [REGIONS]

At most two disks of a region go back at once, and the cluster is healthy before the next do. Exits with 1 if a promise is broken.
Seeds from 100 on set `exclude_after`, and take back one disk at a time. From 200 on, one node's disk goes back again and again,
with no wait for health. From 300 on, its copies are made slowly, while it runs.
"""
import collections
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time

import sennit
from plain_rig import PlainCluster, run

SEED, NODES, SECONDS = map(int, sys.argv[1:4])
REGIONS = ["east", "far"][: int(sys.argv[4]) if sys.argv[4:] else 1]
SHARDS, WINDOW = list(range(12)), 45
SETTINGS = f"""[storage]
segment_bytes = "{["256KiB", "1MiB", "8MiB"][SEED % 3]}"
cache_bytes = "{["256KiB", "32MiB"][SEED % 2]}"
compact_after = "1s"
[tuning]
key_window = "{WINDOW}s"
remembered_tags = {[6, 65536][SEED // 2 % 2]}
max_ranges = {[4, 48][SEED // 4 % 2]}
epoch = "50ms"
""" + 'exclude_after = "1s"\n' * (100 <= SEED < 200)
ops, complaints, counts, reads, stop, ids = {}, [], collections.Counter(), [], threading.Event(), itertools.count()
now = time.monotonic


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
    while not stop.wait(0.01):
        send(session, new_op(region, rng.sample(SHARDS, rng.randint(1, 5))))


def repeater(cluster, region, rng):
    client, mine = cluster.connect(region, timeout=1.5), []
    while not stop.wait(0.01):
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
    while not stop.wait(0.1):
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
    while not stop.wait(0.01):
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
    while not stop.wait(0.05):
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


def hurt(cluster, rng, copies):
    nodes = cluster.nodes(rng.choice(REGIONS))
    for node in rng.sample(nodes, 2):
        copy = f"{cluster.home}/copy-{next(ids)}"
        cluster.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(0.02)
        subprocess.run(["cp", "-a", "--sparse=always", cluster.data(node), copy], check=True)
        cluster.processes[node].send_signal(signal.SIGCONT)
        copies[node].append(copy)
        if len(copies[node]) > 2:
            shutil.rmtree(copies[node].pop(rng.randrange(2)))
    time.sleep(rng.choice([0.05, 0.5, 2]))
    lost = rng.choice([[node], [node, rng.choice([it for it in nodes if it != node])], rng.sample(nodes, 2)])
    lost = lost[: 1 if SEED >= 100 else 2]
    others = [it for it in nodes if it not in lost]
    killed = lost + rng.choice([[], [], others, others[:1]])
    paused = [it for it in others if it not in killed and rng.random() < 0.3]
    for it in paused:
        cluster.processes[it].send_signal(signal.SIGSTOP)
    cluster.kill(*killed)
    how = []
    for it in lost:
        cluster.wipe(it)
        how.append("old" if copies[it] and rng.random() < 0.7 else "empty")
        if how[-1] == "old":
            subprocess.run(["cp", "-a", rng.choice(copies[it]) + "/.", cluster.data(it)], check=True)
    print(time.strftime("%T"), "lost", lost, how, "killed", killed, "paused", paused, flush=True)
    for it in rng.sample(killed + paused, len(killed + paused)):
        cluster.start(it) if it in killed else cluster.processes[it].send_signal(signal.SIGCONT)
        time.sleep(rng.choice([0, 0.2, 3 if SEED >= 100 else 1]))
    for _ in range(rng.choice([0, 0, 1, 3])):
        time.sleep(rng.random())
        again = rng.choice([nodes, [rng.choice(nodes)], [rng.choice(nodes)]])
        cluster.kill(*again)
        cluster.start(*again)
    done = cluster.run("status", "--wait", 60)
    if done.returncode:
        complain(52, cluster.status()["problems"])
    return not done.returncode


def storm(cluster, rng, copies):
    nodes = cluster.nodes(rng.choice(REGIONS))
    victim, steps = rng.choice(nodes), []
    for _ in range(14):
        step, some = rng.choice(["copy", "copy", "old", "old", "empty", "kill", "pause", "mend", "mend", "mend"]), [victim]
        if step == "copy":
            copy = f"{cluster.home}/copy-{next(ids)}"
            os.mkdir(copy)
            if SEED < 300:
                cluster.processes[victim].send_signal(signal.SIGSTOP)
                time.sleep(0.02)
            for name in sorted(os.listdir(cluster.data(victim)), reverse=rng.random() < 0.5):
                subprocess.run(["cp", "-a", "--sparse=always", f"{cluster.data(victim)}/{name}", copy], capture_output=True)
                time.sleep(0.03 * (SEED >= 300))
            cluster.processes[victim].send_signal(signal.SIGCONT)
            copies[victim].append(copy)
            if len(copies[victim]) > 3:
                shutil.rmtree(copies[victim].pop(rng.randrange(3)))
        elif step in ("old", "empty"):
            cluster.kill(victim)
            cluster.wipe(victim)
            if step == "old" and copies[victim]:
                subprocess.run(["cp", "-a", rng.choice(copies[victim]) + "/.", cluster.data(victim)], check=True)
            cluster.start(victim)
        else:
            some = rng.choice([nodes, rng.sample(nodes, 1), rng.sample(nodes, 1), rng.sample(nodes, 2)])
            if step == "kill":
                cluster.kill(*some)
            elif step == "mend":
                mend(cluster, rng.choice([nodes, nodes, some]))
            else:
                for node in some:
                    cluster.processes[node].send_signal(signal.SIGSTOP)
        steps.append(step + "".join(node[-1] for node in some))
        time.sleep(rng.choice([0.02, 0.1, 0.5, 1.5]))
    mend(cluster, nodes)
    print(time.strftime("%T"), "lost", victim, *steps, flush=True)
    done = cluster.run("status", "--wait", 60)
    if done.returncode:
        complain(52, cluster.status()["problems"])
    return not done.returncode


def mend(cluster, nodes):
    for node in nodes:
        cluster.processes[node].send_signal(signal.SIGCONT)
        if cluster.processes[node].poll() is not None:
            cluster.start(node)


def judge(cluster, region, tailed):
    session = cluster.connect(region).session()
    log = [(e.data.decode(), e.stamp, sorted(e.shards)) for e in session.read(SHARDS)]
    order = [name for name, *_ in log]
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
    rng, cluster, copies = random.Random(SEED), PlainCluster(dict.fromkeys(REGIONS, NODES), 4, SETTINGS), collections.defaultdict(list)
    print(cluster.home)
    tails, roles = {region: [] for region in REGIONS}, [mover, mover, repeater, repeater, batcher, teller, teller, teller, prober, prober]
    threads = [threading.Thread(target=role, args=(cluster, it, random.Random(rng.random()))) for it in REGIONS for role in roles]
    for thread in threads + [threading.Thread(target=tail, args=(cluster, it, tails[it])) for it in REGIONS]:
        thread.start()
    time.sleep(2)
    end = now() + SECONDS
    while now() < end and (storm if SEED >= 200 else hurt)(cluster, rng, copies):
        counts["faults"] += 1
    stop.set()
    for thread in threads:
        thread.join()
    time.sleep(12)
    for node in cluster.names:
        with open(f"{cluster.home}/{node}/log") as log:
            text = log.read()
        if "panicked" in text or cluster.processes[node].poll() is not None:
            complain(62, (node, text[text.find("panicked") :][:400], text[-400:]))
    print(dict(counts))
    for region in REGIONS:
        judge(cluster, region, tails[region])
    return complaints


run(scenario)
