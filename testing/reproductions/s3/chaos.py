"""A load and its checker: two regions that evict nearly everything, on an S3 mock that fails in many ways, while nodes die.

Usage: chaos.py SEED SECONDS [loses] [trims]. Every read that is made meanwhile must be a true part of the final replay, and
copies of the bucket from random moments must restore, through the same faults, to a consistent prefix.
"""
import itertools
import json
import os
import shutil
import signal
import sys
import threading
import time

from s3_mock import S3, is_object
from s3_rig import ENV, S3Cluster
from script import began, main, say, wait_until

ENV.update(AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy-secret")


# The case. All above is s3_rig.py.

import collections  # noqa: E402
import random  # noqa: E402

SHARDS = list(range(8))


def name_of(entry):
    return entry.data.split(b" ")[0].decode()


def case(folder):
    import sennit

    random.seed(sys.argv[1])
    s3, regions, mode, stop = S3(), {"east": 3, "far": 3}, {"rate": 0}, threading.Event()
    s3.page = 7

    def hook(it):
        now = dict(mode)
        if random.random() >= now["rate"] or it.kind not in now["kinds"] or not it.who.startswith(now["who"]):
            return False
        fault = random.choice(now["faults"])
        if fault == "late":
            threading.Timer(random.uniform(0.2, 12), it.carry_out).start()
        if fault == "lost":
            it.carry_out()
        if fault == "cut":
            answer = it.carry_out()
            return it.answer(*answer, cut=len(answer[1]) // 2)
        if fault == "slow":
            answer = it.carry_out()
            time.sleep(random.uniform(0, 5))
            return it.answer(*answer)
        if fault == "flip" and it.kind == "GET":
            status, body, headers = it.carry_out()
            at = random.randrange(len(body))
            return it.answer(status, body[:at] + bytes([body[at] ^ 1]) + body[at + 1:], headers)
        if fault == "empty" and it.kind == "LIST":
            return it.fail(200, "InternalError")
        return it.fail(*{"403": (403, "ExpiredToken"), "404": (404, "NoSuchKey")}.get(fault, (503, "SlowDown")))

    config = '[tuning]\nupload_after = "1s"\n[storage]\ncache_bytes = "512KiB"\nlocal_bytes = "2MiB"\ncompact_after = "2s"\n'
    old = S3Cluster(folder, "old", regions, config).found(s3.url("old-{region}"), lanes=3)
    s3.hook = hook
    sent, acked, causes, reads, copies, counts, trims = {}, {}, {}, [], [], collections.Counter(), []

    def write(region):
        session, last = old.connect(region).session(), []
        for n in itertools.count():
            if stop.wait(0.02):
                return
            name = f"{region}-{n}"
            shards = sorted(set(random.choices(SHARDS, [30, 30, 30, 10, 10, 3, 1, 0.3], k=random.choice([1, 1, 2, 3]))))
            try:
                if n % 10 == 0:
                    last += map(name_of, session.read(random.randrange(3), last=1))
                sent[name], causes[name] = shards, list(last)
                session.append(shards, name.encode() + b" " + os.urandom(2000))
                acked[name], last = time.monotonic(), [name]
                if "trims" in sys.argv and n % 2:
                    session.append(9, os.urandom(2000))
                    if n % 201 == 0:
                        session.trim(9, session.read(9, start="end").bookmark)
                        trims.append(n)
            except sennit.SennitError as error:
                counts["append " + type(error).__name__] += 1

    def read(region):
        client, known = old.connect(region, timeout=6), []
        while not stop.wait(0.05):
            shards, at, got = random.sample(SHARDS, random.choice([1, 2, 8])), time.monotonic(), []
            how = random.choice(["all", "last", "stamp", "time", "time", "time"] if known else ["all"])
            entry = random.choice(known) if known else None
            options = {"last": random.randrange(1, 900)} if how == "last" else {} if how == "all" else {"start": getattr(entry, how)}
            try:
                for it in client.session().read(shards, **options):
                    got.append(name_of(it))
                    known += [it] * (random.random() < 0.01 and it.origin == region)
                outcome = "whole"
            except sennit.SennitError as error:
                outcome = type(error).__name__
            counts["read " + outcome] += 1
            reads.append((region, shards, how, options, at, got, outcome))

    def watch():
        while not stop.wait(2):
            at = time.monotonic()
            try:
                status = json.loads(old.run("status", "--json").stdout)
            except ValueError:
                continue
            lag = (status["regions"][0]["bucket"] or {}).get("lag_ms")
            copies.append((at if lag == 0 else 0, s3.objects.copy()))

    threads = [threading.Thread(target=work, args=[it], daemon=True) for work in (write, read) for it in regions]
    threads.append(threading.Thread(target=watch, daemon=True))
    for thread in threads:
        thread.start()
    end = time.monotonic() + int(sys.argv[2])
    every = ["GET", "PUT", "LIST", "DELETE", "HEAD"]
    while time.monotonic() < end:
        faults = random.sample(["late", "lost", "cut", "slow", "flip", "empty", "403", "404", "503"], random.choice([1, 3, 9]))
        kinds, who = random.choice([every, random.sample(every, 2)]), random.choice(["", "", "east", "far", "east-1", "far-2"])
        mode.update(faults=faults, kinds=kinds, who=who, rate=random.choice([0.05, 0.15, 0.3, 0.6, 1]))
        node, action = random.choice(list(old.ports)), random.choice(["", "", "kill", "pause", "power", "wipe"])
        say(mode, action, node)
        if "loses" in sys.argv:
            keys = [it for it in list(s3.objects) if it.startswith("old-far/") and is_object(it)]
            for key in random.sample(keys, min(3, len(keys))):
                s3.objects.pop(key, None)
        time.sleep(3)
        if action == "pause":
            old.processes[node].send_signal(signal.SIGSTOP)
            time.sleep(3)
            old.processes[node].send_signal(signal.SIGCONT)
        elif action:
            nodes = [it for it in old.ports if it == node or (action == "power" and it[:3] == node[:3])]
            is_wiped = action == "wipe" and old.run("status", "--wait", 5).returncode == 0
            old.kill(*nodes)
            if is_wiped:
                shutil.rmtree(old.home / node / "data")
            time.sleep(2)
            old.start(*nodes)
        time.sleep(5)
    mode["rate"] = 0
    stop.set()
    for thread in threads:
        thread.join()
    faults = [] if wait_until(old.is_backed_up, 100, every=0.3) else ["it never healed: " + old.run("status").stdout]
    copies = [*random.sample(copies[3:], 3), (time.monotonic(), s3.objects.copy())]

    times = {}  # An atomic entry has one for each lane.

    def replay(cluster, region, label):
        entries = list(cluster.connect(region).session().read(SHARDS))
        places = {name_of(it): n for n, it in enumerate(entries)}
        faults.extend([f"{label}: duplicates"] * (len(places) != len(entries)))
        early = [it for it in places if any(places.get(cause, 1e9) > places[it] for cause in causes[it])]
        faults.extend(f"{label}: {it} precedes a cause" for it in early[:3])
        for shard in SHARDS:
            own = list(cluster.connect(region).session().read(shard))
            if any(times.setdefault((name_of(it), shard), it.time) != it.time for it in own):
                faults.append(f"{label}: a time on shard {shard} has changed")
            if list(map(name_of, own)) != [it for it in places if shard in sent[it]]:
                faults.append(f"{label}: shard {shard} differs from the whole")
        return entries

    final = {it: replay(old, it, it) for it in regions}
    faults += [f"{it} lacks acknowledged entries" for it in regions if set(acked) - set(map(name_of, final[it]))]
    session = old.connect().session()
    for entry in random.sample(final["east"], 30):
        shards, options = random.sample(SHARDS, 2), {"start": entry.time}
        reads.append(("east", shards, "time", options, time.monotonic(), list(map(name_of, session.read(shards, **options))), "whole"))
    for region, shards, how, options, at, got, outcome in reads:
        entries = final[region]
        if how == "stamp":
            entries = entries[[it.stamp for it in entries].index(options["start"]):]
        entries = [it for it in entries if set(sent[name_of(it)]) & set(shards)]
        names = [name_of(it) for it in entries]
        due = [it for it in entries if it.origin == region and acked.get(name_of(it), at) < at]
        if how == "time":
            have = set(got)
            is_right = got == [it for it in names if it in have]
            due = [it for it in due if min(times[name_of(it), on] for on in shards if on in it.shards) >= options["start"]]
        else:
            first = names.index(got[0]) if how == "last" and got else 0
            is_right = got == names[first:first + len(got)]
            if how == "last":
                is_right, due = is_right and (outcome != "whole" or first == 0 or len(got) == options["last"]), []
        if not is_right or (outcome == "whole" and set(map(name_of, due)) - set(got)) or outcome in ("Trimmed", "Damaged"):
            faults.append(f"a read in {region} of {shards} from {options} was wrong: {outcome}, {len(got)} of {len(names)}")
            lacking = [(name_of(it), it.stamp, str(it.time), it.shards) for it in due if name_of(it) not in got]
            again = list(map(name_of, old.connect(region).session().read(shards, **options)))
            say(faults[-1], "at", at - began, "in order:", is_right, "lacks", len(lacking), lacking[:5], got[:4], "again", again[:4])
    say(len(acked), "appends,", len(trims), "trims,", len(s3.objects), "objects,", dict(counts), faults[:5])
    old.kill()
    for n, (whole_at, objects) in enumerate(copies):
        s3.objects = objects
        mode.update(rate=0.02, faults=["lost", "cut", "503"], kinds=every, who="dummy")
        new = S3Cluster(folder, f"new{n}", regions, config)
        if all(new.restore_from(s3.url("old-east"), s3.url("new-{region}")).returncode for _ in range(4)):
            faults.append("a restore failed")
            continue
        new.start()
        new.must("status", "--wait", 60)
        got = {it: [name_of(it) for it in replay(new, it, f"restore {n} in {it}")] for it in regions}
        faults += [f"restore {n}: the regions differ"] * (set(got["east"]) != set(got["far"]))
        faults += [f"restore {n} is no prefix"] * (got["east"] != [name_of(it) for it in final["east"]][:len(got["east"])])
        due = {it for it, at in acked.items() if at < whole_at and it.startswith("east")}
        faults += [f"restore {n} lacks what status said that it had"] * bool(due - set(got["east"]))
        new.kill()
    return faults[:10]


main(case, 900)
