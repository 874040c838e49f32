"""Two regions with what format 6 added: offsets, runs, Kafka's groups, raised and deleted topics, and groups of several topics.

As in record.py, everything is stored twice: once in packs and checkpoints, and once only in the newest records.
"""

import json
import shutil
import signal
import time

from cluster import BUCKET, NUMBERED, REGIONS, Cluster, need, until
from contents import KEYS, murmur2
from kafka_calls import Broker
from record import configure
from wire import batch, record_fields

FIELDS = {"key": b"\xff key", "headers": [(b"twice", b"1"), (b"twice", None)]}
RAISED_COUNTS = {"packed": 4, "logged": 8}
GROUP = ("--topic", "raised,notes", "--group", "both")
# Kafka's groups and the idempotency keys were promised for this long.
MEMORY_S = 30 * 86400
POLICY_VIOLATION = 44


def values(label):
    return [label.encode(), b"", None, b"\x00\xfe"]


def produce(c, run):
    """Returns the error's code and the first offset."""
    return Broker(c, run["region"]).produce("events", batch(values(run["label"]), run["producer"], run["sequence"], **FIELDS))


def append_keys(c, region, topic, label, key):
    body = json.dumps([{"key": it, "data": f"{label} {it}"} for it in KEYS])
    status, answer = c.http(region, "POST", "/v1/append/batch", body, {"Idempotency-Key": key}, topic=topic)
    return answer["stamps"] if status == 200 else status


def exchange(c):
    c.exchange(["events/0", "again/0", *(f"{name}/{n}" for name in ("raised", "notes") for n in range(topics(c, "east")[name]))])


def topics(c, region):
    listed = map(json.loads, c.out(region, "topic", "list", "--json").splitlines())
    return {it["name"]: it["shards"] for it in listed if not it["name"].startswith("_")}


def await_topics(c):
    until(lambda: topics(c, "east") == topics(c, "far"), "far to have east's topics")


def store_round(c, told, label):
    def store_batches(topic):
        for region in REGIONS:
            key = c.post(region, "/v1/keys")["key"]
            stamps = append_keys(c, region, topic, label, key)
            need(isinstance(stamps, list), f"a batch fails with {stamps}")
            told["batches"].append({"request": [region, topic, label, key], "stamps": stamps})

    store_batches("raised")
    store_batches("notes")
    c.out("east", "topic", "resize", "raised", "--shards", RAISED_COUNTS[label])
    for name in (f"gone-{label}", "again"):
        c.out("east", "topic", "create", name, "--shards", 1)
        c.out("east", "append", "--topic", name, "deleted")
        c.out("east", "topic", "delete", name, "--yes")
    until(lambda: c.run("east", "topic", "create", "again", "--shards", 1).returncode == 0, "the name to be free")
    c.out("east", "append", "--topic", "again", label)
    await_topics(c)
    store_batches("raised")
    for region in REGIONS:
        producer = Broker(c, region).new_producer()
        for sequence in (0, len(values(label))):
            run = {"region": region, "label": label, "producer": producer, "sequence": sequence}
            error, run["offset"] = produce(c, run)
            need(error == 0, f"a run fails with error {error}")
            told["runs"].append(run)
            if len(told["runs"]) == 1:
                c.out(region, "trim", "--topic", "events", "--before", c.file(c.mark(region, ["events/0"])["text"]))
    exchange(c)
    told["committed"] += [it["stamp"] for it in c.entries("east", *GROUP, "--limit", 50)]
    told["kafka_groups"][label] = Broker(c, "east").bounds("events")[1] - 3
    Broker(c, "east").commit(label, "events", told["kafka_groups"][label])


def answers(c, region, shift=0):
    """All that can be asked without changing anything. `shift` is what a restore has added to offsets."""
    broker = Broker(c, region)
    return {
        "the topics": topics(c, region),
        "a config": broker.config("events", "segment.ms"),
        "Kafka's records": [[offset - shift, *rest] for offset, *rest in broker.records("events")],
        "the same as entries": c.entries(region, "--topic", "events", "--from", "oldest"),
        "the group's topics": c.entries(region, "--topic", "raised,notes"),
        "a key's entries": [it for it in c.entries(region, "--topic", "raised", "--key", KEYS[0]) if it["key"] == KEYS[0]],
        "a name's third topic": [
            [it["data"] for it in c.entries(region, "--topic", "again")],
            [offset - shift for offset in broker.bounds("again")],
        ],
    }


def verify(told):
    """The recorded answers must agree with what was sent."""
    for region, said in told["answers"].items():
        runs = told["runs"][region == "east" :]
        sent = [[1, record_fields(value, **FIELDS).hex()] for run in runs for value in values(run["label"])]
        # From format 8 on, a new topic's offsets begin higher in the second region.
        base = said["Kafka's records"][0][0] & (REGIONS.index(region) << 39)
        first, third = base + len(values("")) * (region == "east"), base + (2 << 43)
        need(said["Kafka's records"] == [[first + n, *it] for n, it in enumerate(sent)], f"{region} has other records")
        stamps = sorted(stamp for it in told["batches"] for stamp in it["stamps"])
        need(sorted(it["stamp"] for it in said["the group's topics"]) == stamps, f"{region} has other entries")
        need(len(said["a key's entries"]) == 8, f"{region} lacks some of a key's entries")
        need(said["a name's third topic"] == [["logged"], [third, third + 1]], f"{region} has a deleted topic's entries")
        need(said["the topics"] == {"events": 1, "raised": 8, "notes": 2, "again": 1}, f"{region} has other topics")
        need(said["a config"] == "60000", f"{region} has another config")


def record(top, first, second):
    for region in REGIONS:
        (top / f"bucket-{region}").mkdir(parents=True)
    told = {"made": time.time(), "batches": [], "runs": [], "committed": [], "kafka_groups": {}}
    with Cluster(first, top) as c:
        shape = ("--regions", ",".join(REGIONS), "--nodes", 1, "--lanes", 2, "--shards", len(NUMBERED))
        c.dev(*shape, "--bucket", BUCKET)
        configure(c, "2s", "30days")
        Broker(c, "east").create_topic("events", "segment.ms", "60000")
        for name in ("raised", "notes"):
            c.out("east", "topic", "create", name, "--shards", 2)
        await_topics(c)
        store_round(c, told, "packed")
        time.sleep(8)
        c.wait(lambda: all(list(data.glob("*.pack")) for data in c.dir.glob("*/data")), "a pack on every node")
        if second != first:
            c.stop()
            c.program = second
            c.dev(*shape)
        configure(c, "1h", "30days")
        store_round(c, told, "logged")
        told["answers"] = {region: answers(c, region) for region in REGIONS}
        verify(told)
        time.sleep(3)
        c.uploaded()
        c.kill_nodes()
    return told


def check(checker, top, told):
    may_forget = time.time() > told["made"] + MEMORY_S

    def check_answers(c, region, shift=0):
        for what, got in answers(c, region, shift).items():
            checker.same(f"{region}: {what}", got, told["answers"][region][what])

    def check_groups(c, shift=0):
        due = [it for it in told["answers"]["east"]["the group's topics"] if it["stamp"] not in told["committed"]]
        checker.same("the group of two topics resumes", c.entries("east", *GROUP), due)
        for name, offset in told["kafka_groups"].items():
            got = Broker(c, "east").place_of(name, "events")
            checker.same(f"Kafka's group {name}", got, -1 if may_forget and got == -1 else shift + offset)

    def check_appends(c, shift=0):
        end = shift + told["answers"]["east"]["Kafka's records"][-1][0] + 1
        checker.same("the next offset", Broker(c, "east").produce("events", batch([b"new"])), (0, end))
        stamps = append_keys(c, "east", "raised", "new", c.post("east", "/v1/keys")["key"])
        checker.same(
            "the shards of keys after a raise",
            {it["key"]: it["shards"] for it in c.entries("east", "--topic", "raised") if it["stamp"] in stamps},
            {key: [f"raised/{murmur2(key.encode()) % RAISED_COUNTS['logged']}"] for key in KEYS},
        )

    for region in REGIONS:
        (top / f"bucket-{region}").rename(top / f"stored-{region}")
        shutil.copytree(top / f"stored-{region}", top / f"continued-{region}")
    with Cluster(checker.program, top) as c:
        checker.begin("opening the brokers' disks, with the regions apart and no bucket")
        c.take_ports()
        c.start(apart=True)
        for region in REGIONS:
            check_answers(c, region)
        for run in told["runs"][1:]:
            checker.same("a repeated run", produce(c, run), (0, run["offset"]))
        for it in told["batches"]:
            got = append_keys(c, *it["request"])
            checker.same("a repeated batch", got, 410 if may_forget and got == 410 else it["stamps"])
        checker.damage(c)
        c.stop(signal.SIGKILL)

        checker.begin("joining the brokers")
        c.start()
        c.out(None, "admin", "set", "--bucket", top / "continued-{region}", "--copied")
        c.healthy()
        for region in REGIONS:
            check_answers(c, region)
        # Lanes that an old release wrote are split, and then give the same answers.
        c.out(None, "admin", "grow", "--lanes", 4, "--yes")
        c.healthy()
        for region in REGIONS:
            check_answers(c, region)
        check_groups(c)
        check_appends(c)

    checker.begin("restoring the brokers")
    if checker.run_restore(top, "stored-east", "restored"):
        with Cluster(checker.program, top, "restored") as c:
            c.start()
            c.healthy()
            shift = Broker(c, "east").bounds("events")[0] - told["answers"]["east"]["Kafka's records"][0][0]
            checker.same("a restore begins a new numbering", shift >= 64 << 43, True)
            check_answers(c, "east", shift)
            # BUG-4184. The restore may have undone all of a group's commits.
            until(lambda: Broker(c, "east").committed("lost", "events") == (POLICY_VIOLATION, -1), "the refusal of a group")
            c.out("east", "group", "forget-loss", "--kafka")
            checker.same("a group with no commit", Broker(c, "east").place_of("lost", "events"), -1)
            check_groups(c, shift)
            check_appends(c, shift)
