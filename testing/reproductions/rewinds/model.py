"""One session changes topics at random, and logs each step. Copies of the buckets are restored, and must equal a prefix of the steps.

Arguments: seed, seconds, regions (such as east,far), upload_after, and `kills`.
"""
import copy
import random
import shutil
import signal
import sys
import threading
import time

from backup_rig import BackupCluster
from script import main, say


def case(folder):
    rng, seconds, regions = random.Random(sys.argv[1]), int(sys.argv[2]), sys.argv[3].split(",")
    has_kills = "kills" in sys.argv
    old = BackupCluster(folder, "old", dict.fromkeys(regions, 3 if has_kills else 1), f'[tuning]\nupload_after = "{sys.argv[4]}"\n').found()
    client = old.connect()
    session, states, ops, state, stop, errors = client.session(), [{}], [None], {}, threading.Event(), []

    def step(n):
        name = f"t{rng.randrange(6)}"
        op = rng.choice(["append"] * 4 + ["trim", "raise", "retain", "delete"]) if name in state else "create"
        if op == "create":
            try:
                topic = client.create_topic(name, 2, "forever")
                state[name] = {"shards": 2, "retain": str(topic.retain), "entries": set(), "all": set()}
            except Exception as error:
                op = f"refused {error}"
        elif op == "append":
            session.append(client.describe_topic(name), str(n), key=str(n))
            state[name]["entries"].add(n)
            state[name]["all"].add(n)
        elif op == "trim":
            topic = client.describe_topic(name)
            with session.read(topic, start="oldest") as reader:
                list(reader)
                session.trim(topic, reader.bookmark)
            state[name]["entries"] = set()
        elif op == "raise" and state[name]["shards"] < 16:
            state[name]["shards"] *= 2
            client.resize_topic(name, state[name]["shards"])
        elif op == "retain":
            state[name]["retain"] = str(client.set_retention(name, rng.choice(["forever", "default", "1h", "2h"])).retain)
        elif op == "delete":
            client.delete_topic(name)
            del state[name]
        states.append(copy.deepcopy(state))
        ops.append((op, name))
        session.append(0, str(n))

    def work():
        try:
            while not stop.wait(rng.choice([0, 0, 0.02, 0.2])):
                step(len(states))
        except Exception as error:
            errors.append(error)

    worker, copies, deadline = threading.Thread(target=work, daemon=True), [], time.monotonic() + seconds
    worker.start()
    while time.monotonic() < deadline and not errors:
        if has_kills:
            node = random.choice(list(old.ports))
            old.kill(node)
            time.sleep(1.5)
            old.start(node)
        time.sleep(random.uniform(4, 7))
        for process in old.processes.values():
            process.send_signal(signal.SIGSTOP)
        time.sleep(0.02)
        copies.append(shutil.copytree(old.buckets, folder / f"copy{len(copies)}"))
        for process in old.processes.values():
            process.send_signal(signal.SIGCONT)
    stop.set()
    worker.join()
    old.kill()
    say(len(states), "steps", errors, {it[0][:70] for it in ops[1:]})
    faults = []
    for number, old.buckets in enumerate(copies):
        for source in regions:
            new = old.restore(f"new{number}{source}", source, dict.fromkeys(regions, 1))
            if not new:
                faults.append(f"copy {number} of {source} was refused")
                continue
            time.sleep(1.2)
            for region in regions:
                client = new.connect(region)
                done, got = [int(it.data) for it in client.session().read(0)], {}
                assert done == list(range(1, len(done) + 1))
                for topic in client.topics():
                    entries = {int(it.data) for it in client.session().read(topic, start="oldest")}
                    got[topic.name] = (len(topic.shards), str(topic.retain), entries)
                field = "entries" if source == "east" else "all"
                allowed = [{k: (v["shards"], v["retain"], v[field]) for k, v in it.items()} for it in states]
                is_right = got in allowed[len(done):len(done) + 2]
                say("CHECK", number, source, region, len(done), is_right)
                if not is_right:
                    say("CHECK", got, allowed[len(done)], ops[len(done) - 1:len(done) + 5])
                    faults.append(f"copy {number} of {source} is no prefix in {region}")
            new.kill()
            shutil.rmtree(new.home)
    return faults


main(case, 400)
