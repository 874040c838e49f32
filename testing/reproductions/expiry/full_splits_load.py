"""Appends of every kind, trims and a state machine, while splits fill small disks and nodes fail. Usage: SEED NODES REGIONS ROUNDS [size]

Exits with 1 if a promise is broken.
"""
import collections
import itertools
import os
import random
import shutil
import signal
import sys
import time

import sennit
from script import background, main, say, wait_until
from split_rig import SplitCluster

QUOTA = '[storage]\nmax_bytes = "128MiB"'

SEED, NODES, COUNT, ROUNDS = map(int, sys.argv[1:5])
REGIONS, BY_SIZE = ["east", "far", "central"][:COUNT], "size" in sys.argv


def case(folder):
    rng = random.Random(SEED)
    cluster = SplitCluster(folder, dict.fromkeys(REGIONS, NODES), *(["--retain-bytes", "48MiB"] if BY_SIZE else ["--retain-age", "15s"]), config=QUOTA).deploy()
    clients = {region: cluster.connect(region, timeout=8) for region in REGIONS}
    for name, retain in ("kept", "forever"), ("aged", "20s"), ("queue", "forever"), ("bank", "forever"):
        clients["east"].create_topic(name, 4, retain=retain)
    assert wait_until(lambda: all(len(client.topics()) == 4 for client in clients.values()), 60)
    outcomes, faults, errors, state = {}, [], collections.Counter(), {"filling": False, "over": False}
    numbers, seen = itertools.count(), collections.defaultdict(list)

    def attempt(name, data, call):
        try:
            call()
            outcomes[name, data] = "stored"
        except sennit.Refused:
            outcomes.setdefault((name, data), "refused")
        except sennit.SennitError:
            outcomes[name, data] = "unknown"
        return outcomes[name, data] == "stored"

    def write(region):
        client = clients[region]
        session, topics = client.session(), {name: client.topic(name) for name in ("kept", "aged", "queue")}
        while not state["over"]:
            pending = []
            for _ in range(6):
                name, data = rng.choice(list(topics)), f"{region}-{next(numbers)}".encode()
                topic, kind = topics[name], rng.randrange(4)
                shards = [topic.shard(it) for it in rng.sample(range(4), 2)] if kind == 0 else topic
                options = [{}, {}, {"key": data[-1:]}, {"idempotency_key": f"undated:{data.decode()}"}][kind]
                pending.append((name, data, session.submit(shards, data, **options)))
            for name, data, each in pending:
                attempt(name, data, each.result)
            time.sleep(0.2)

    def write_by_name(region):
        client, topic = clients[region], clients[region].topic("kept")
        while not state["over"]:
            try:
                writer = client.writer(f"writer-{region}")
                first = writer.next_number
                for number in range(first, first + 10):
                    data = f"named-{region}-{number}".encode()
                    outcomes["kept", data] = "unknown"
                    writer.append(number, topic, data)
                    outcomes["kept", data] = "stored"
                    time.sleep(0.1)
            except sennit.SennitError:
                time.sleep(0.5)

    def fill(region):
        session = cluster.connect(region, timeout=8).session()
        while not state["over"]:
            try:
                if state["filling"]:
                    session.append(rng.randrange(16), os.urandom(200_000))
            except sennit.SennitError:
                time.sleep(0.2)
            time.sleep(0.02)

    def follow(region, name):
        session, topic = clients[region].session(), clients[region].topic(name)
        reader, trimmed = session.read(topic, follow=True), time.monotonic()
        while True:
            try:
                seen[region, name] += [entry.data for entry in reader.batch(timeout=1)]
            except TimeoutError:
                pass
            except sennit.SennitError as error:
                return faults.append(f"{region}'s follower of {name}: {error!r}")
            if name == "queue" and time.monotonic() > trimmed + 2:
                try:
                    session.trim(topic, reader.bookmark)
                    errors["trims made"] += 1
                except sennit.SennitError as error:
                    errors[f"trim {error!r}"[:90]] += 1
                trimmed = time.monotonic()

    def replica(region, **options):
        topic = clients[region].topic("bank")
        return clients[region].session().state_machine("bank", topic, [], lambda had, entry: had.append(entry.data.decode()), commutes=True, **options)

    def bank(region):
        while not state["over"]:
            try:
                machine = replica(region, snapshot_every=20, trim=True)
                for _ in range(30):
                    data = f"{region}-{next(numbers)}".encode()
                    try:
                        machine.update(region, lambda _, data=data: data)
                        outcomes["bank", data] = "stored"
                    except sennit.SennitError as error:
                        outcomes["bank", data] = "unknown" if isinstance(error, sennit.OutcomeUnknown) else "refused"
                    time.sleep(0.1)
            except sennit.SennitError as error:
                errors[f"open {error!r}"[:120]] += 1
                time.sleep(0.5)

    writers = [background(work, region) for work in (write, write_by_name, fill, bank) for region in REGIONS]
    for pair in itertools.product(REGIONS, ["kept", "aged", "queue"]):
        background(follow, *pair)
    for _ in range(ROUNDS):
        time.sleep(5)
        cluster.split(*itertools.combinations(REGIONS, 2))
        state["filling"] = True
        time.sleep(rng.uniform(8, 14))
        wiped = set()
        for step in range(4):
            if step == 2:
                state["filling"] = False
                cluster.heal()
                say("healed")
                time.sleep(rng.random() / 2)
            region, kind = rng.choice(REGIONS), rng.choice(["kill", "all", "pause", "wipe"])
            nodes = cluster.nodes(region) if kind == "all" else [rng.choice(cluster.nodes(region))]
            say(kind, nodes)
            if kind == "pause":
                cluster.send(signal.SIGSTOP, *nodes)
                time.sleep(2)
                cluster.send(signal.SIGCONT, *nodes)
            else:
                cluster.kill(*nodes)
                if kind == "wipe" and region not in wiped:
                    wiped.add(region)
                    shutil.rmtree(cluster.home / nodes[0] / "data")
                time.sleep(1)
                cluster.start(*nodes)
            time.sleep(3)
        if (done := cluster.run("status", "--wait", 90)).returncode:
            say(done.stdout)
            faults.append("not healthy 90 s after a heal")
            break
        say("healthy")
    state["over"] = True
    for thread in writers:
        thread.join(20)
    stored = {name: {data for (of, data), it in outcomes.items() if of == name and it == "stored"} for name in ("kept", "aged", "queue", "bank")}
    wait_until(lambda: all(stored[name] <= set(got) for (_, name), got in seen.items()), 20)
    time.sleep(3)
    for region, client in clients.items():
        seen[region, "bank"] = [it.encode() for it in replica(region).state]
        if [entry.data for entry in client.session().read(client.topic("kept"))] != seen[region, "kept"]:
            faults.append(f"{region}'s replay differs from its tail")
    for (region, name), got in seen.items():
        lost, ghosts = stored[name] - set(got), [it for it in got if outcomes.get((name, it)) == "refused"]
        if lost or ghosts or len(got) != len(set(got)) or set(got) != set(seen["east", name]):
            faults.append(f"{region} {name}: {len(lost)} missing, {len(ghosts)} refused but stored, {len(got) - len(set(got))} doubled")
    say(collections.Counter(outcomes.values()), sum(data.startswith(b"named") for data in stored["kept"]), "by name;", dict(errors))
    return faults


main(case, 500)
