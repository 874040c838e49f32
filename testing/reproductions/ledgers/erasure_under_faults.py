"""A topic and some shards are erased while both regions append to them, nodes fail, topics are raised and lanes split. Every file
is searched as soon as the erasure says that it has finished, and again after an old disk returns and after a restore. $SEED picks the faults.
"""

import json
import os
import random
import shutil
import subprocess
import threading
import time
from collections import Counter
from pathlib import Path

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, Producer, TopicPartition
from marks import mark, marked_files
from rig import SMALL_FILES, Cluster, background, expect, main, started
from script import BINARY, PORT, say

REGIONS, SEED = ["east", "far"], int(os.environ.get("SEED", "1"))
stop = threading.Event()
# By the mark that begins an entry's data: its topics, and all of its marks.
sent: dict[str, tuple[set[str], list[str]]] = {}
acknowledged: set[str] = set()
followed: set[str] = set()


def write(cluster: Cluster, region: str) -> None:
    while not stop.is_set():
        topic, batch = random.choice(["doomed", "people", "ledger"]), []
        stale = cluster.http(region, "/v1/read", topic=topic, start="end")[1].get("bookmark")
        for _ in range(random.choice([1, 30])):
            data, key, header, other = marks = [mark() for _ in range(4)]
            entry, kind = (
                {"key": key, "headers": {"h": header}, "data": data + " padding" * random.choice([0, 0, 200])},
                random.randrange(20),
            )
            entry |= {
                0: {"keys": [other]},
                1: {"keys": [other], "tag_keys": True},
                4: {"keys": ["followed"]},
                2: {"keys": [{"topic": "ledger", "key": "shared"}]},
                3: {"keys": ["hot"], "tag_keys": True, "unless_changed": stale},
            }.get(kind, {})
            sent[data] = ({topic, "ledger"} if kind == 2 else {topic}, marks)
            batch.append(entry)
            if kind == 4 and topic == "people":
                followed.add(data)
        key = cluster.ask(region, "/v1/keys", "")[1]["key"]
        _, answer = cluster.http(region, "/v1/append/batch", batch, key + random.choice(["", "+1"]), 5, topic=topic)
        acknowledged.update(it["data"][:24] for it, stamp in zip(batch, answer.get("stamps", []), strict=False) if stamp)
        time.sleep(0.05)


def produce(cluster: Cluster, region: str) -> None:
    producer = Producer(cluster.kafka(region) | {"enable.idempotence": True, "compression.type": "zstd", "partitioner": "murmur2_random"})
    while not stop.is_set():
        data, key = marks = [mark(), mark()]
        sent[data] = ({"people"}, marks)
        producer.produce(
            "people", data + " padding" * 20, key, on_delivery=lambda error, it: error or acknowledged.add(it.value()[:24].decode())
        )
        producer.poll(0)
        time.sleep(0.05)
    producer.flush(30)


def offsets(cluster: Cluster, region: str, topic: str, shards: int) -> dict[tuple[int, str], int]:
    consumer = Consumer(cluster.kafka(region) | {"group.id": "none", "enable.auto.commit": False, "enable.partition.eof": True})
    consumer.assign([TopicPartition(topic, it, OFFSET_BEGINNING) for it in range(shards)])
    ends = [consumer.get_watermark_offsets(TopicPartition(topic, it), 60)[1] for it in range(shards)]
    found, ended = {}, set()
    while len(ended) < shards:
        record = consumer.poll(60)
        assert record is not None and (not record.error() or record.error().code() == KafkaError._PARTITION_EOF), record and record.error()
        if record.error() or record.offset() >= ends[record.partition()]:
            ended.add(record.partition())
        else:
            found[record.partition(), record.value()[:24].decode()] = record.offset()
    consumer.close()
    return found


def follow(cluster: Cluster, region: str, seen: list[str]) -> None:
    """Reads one key. If the erasure overtakes it, it must be told so, and it then ends `seen` with an empty name."""
    bookmark = None
    while not stop.is_set():
        status, page = cluster.ask(region, "/v1/read", topic="people", keys="followed", only="true", bookmark=bookmark)
        if status != 200:
            expect(page["error"] == "trimmed", f"a reader by key got {page}")
            seen.append("")
            return
        seen += [it["data"][:24] for it in page["entries"]]
        bookmark = page["bookmark"]
        time.sleep(0.1)


def commit(cluster: Cluster, region: str, places: dict[tuple[int, str], int], hidden: set[str]) -> dict[int, str]:
    """Puts a Kafka group at an entry of each partition that is to stay, and returns those."""
    chosen = {partition: (name, offset) for (partition, name), offset in places.items() if name not in hidden}
    consumer = Consumer(cluster.kafka(region) | {"group.id": region})
    consumer.commit(offsets=[TopicPartition("people", it, offset) for it, (_, offset) in chosen.items()], asynchronous=False)
    consumer.close()
    return {partition: name for partition, (name, _) in chosen.items()}


def check_resumption(cluster: Cluster, region: str, wanted: dict[int, str]) -> None:
    consumer = Consumer(cluster.kafka(region) | {"group.id": region, "enable.auto.commit": False, "auto.offset.reset": "error"})
    for partition, name in wanted.items():
        consumer.assign([TopicPartition("people", partition)])
        record = consumer.poll(60)
        got = record and (record.error() or record.value()[:24].decode())
        expect(got == name, f"after a restore, {region}'s group resumed partition {partition} at {got}, and not at {name}")
    consumer.close()


def check_files(when: str, folder: Path, erased: set[str]) -> None:
    found = marked_files(folder, (it for name in erased for it in sent[name][1]))
    expect(not found, f"{when}, these have erased marks: { {path: (len(it), it[0]) for path, it in found.items()} }")
    say(when, "the search found", len(found), "files")


def check_rest(cluster: Cluster, when: str, hidden: set[str]) -> None:
    for region in REGIONS:
        for topic, start in [("ledger", "beginning"), ("people", "remains")]:
            got = Counter(
                json.loads(it)["data"][:24]
                for it in cluster.insist("read", "--topic", topic, "--json", "--region", region, "--from", start).splitlines()
            )
            gone = hidden if topic == "people" else set()
            lost = {it for it in acknowledged if topic in sent[it][0]} - gone - got.keys()
            expect(not lost, f"{when}, {topic} in {region} lacks {len(lost)}, such as {[(it, sent[it][0]) for it in list(lost)[:3]]}")
            expect(not gone & got.keys(), f"{when}, {topic} in {region} gives {len(gone & got.keys())} erased entries")
            expect(max(got.values()) == 1, f"{when}, {topic} in {region} repeats an entry")


def await_erasure(cluster: Cluster) -> None:
    deadline, waits = time.monotonic() + 150, None
    while waits != []:
        assert time.monotonic() < deadline, f"the erasure still waits for {waits}"
        erasure = json.loads(cluster.run("status", "--json").stdout)["erasure"]
        waits = erasure and erasure["waits"]
        time.sleep(0.1)


def case(folder: Path) -> None:
    dice = random.Random(SEED)
    config = SMALL_FILES + 'local_bytes = "4MiB"\n' * (SEED % 2)
    with started(folder, "--regions", "east,far", "--nodes", str(3 + SEED // 2 % 2), config=config) as cluster:
        for topic in ["doomed", "people", "ledger"]:
            cluster.must("topic", "create", topic, "--shards", 2)
        cluster.insist("topic", "describe", "ledger", "--region", "far")
        writers = [background(work, cluster, it) for it in REGIONS for work in [write, produce]]
        seen: dict[str, list[str]] = {it: [] for it in REGIONS}
        writers += [background(follow, cluster, *it) for it in seen.items()]
        cluster.break_something(dice, REGIONS)
        for topic in ["doomed", "people"]:
            cluster.insist("topic", "resize", topic, "--shards", 4)
        old = dice.choice(cluster.nodes())
        cluster.must("fault", "kill", old)
        shutil.copytree(cluster.folder / old / "data", folder.with_suffix(".old"))
        cluster.must("fault", "restart", old)
        cluster.insist("status", "--wait", 60)
        grow = background(cluster.insist, "admin", "grow", "--lanes", 6, "--yes")
        if dice.random() < 0.5:
            grow.join()
        read = cluster.insist("read", "--topic", "people", "--json", "--bookmark", folder / "place", "--region", dice.choice(REGIONS))
        hidden = {json.loads(it)["data"][:24] for it in read.splitlines()}
        time.sleep(2)
        before = {region: offsets(cluster, region, "people", 4) for region in REGIONS}
        committed = {region: commit(cluster, region, before[region], hidden) for region in REGIONS}
        logs = {region: [it["data"][:24] for it in cluster.read("people", "--region", region)] for region in REGIONS}
        say(len(hidden), "to erase are in", len(marked_files(folder, hidden)), "files")
        fault = background(lambda: [cluster.break_something(dice, REGIONS) for _ in range(3)])
        time.sleep(0.5)
        cluster.insist("erase", "--topic", "doomed", "--yes", "--region", REGIONS[SEED % 2])
        cluster.insist("erase", "--topic", "people", "--before", folder / "place", "--yes", "--region", REGIONS[SEED // 4 % 2])
        say("ordered")
        await_erasure(cluster)
        erased = {name for name, (topics, _) in list(sent.items()) if topics == {"doomed"} or (topics == {"people"} and name in hidden)}
        check_files("at the finish", folder, erased)
        fault.join()
        grow.join()
        stop.set()
        for it in writers:
            it.join()
        time.sleep(3)
        check_rest(cluster, "at the finish", hidden)
        after = {region: offsets(cluster, region, "people", 4) for region in REGIONS}
        for region in REGIONS:
            log = logs[region] + [it["data"][:24] for it in cluster.read("people", "--region", region, "--from", "remains")]
            got, own = [it for it in seen[region] if it], list(dict.fromkeys(it for it in log if it in followed))
            say(f"a reader by key in {region} got {len(got)} of {len(own)}", "and was overtaken" * ("" in seen[region]))
            expect(got == own[: len(got)], f"a reader by key in {region} skipped an entry, or got another key's")
            wanted = {place: offset for place, offset in before[region].items() if place[1] not in hidden}
            moved = [(place, offset, after[region].get(place)) for place, offset in wanted.items() if after[region].get(place) != offset]
            expect(not moved, f"in {region}, {len(moved)} of {len(wanted)} offsets moved: {moved[:4]}")
            expect(not hidden & {name for _, name in after[region]}, f"Kafka's consumer gets erased entries in {region}")

        cluster.must("fault", "kill", old)
        shutil.rmtree(cluster.folder / old / "data")
        shutil.move(folder.with_suffix(".old"), cluster.folder / old / "data")
        cluster.must("fault", "restart", old)
        cluster.insist("status", "--wait", 60)
        await_erasure(cluster)
        check_files(f"after {old}'s old disk returned", folder, erased)
        check_rest(cluster, "after the old disk returned", hidden)
        time.sleep(5)
    restore(folder, dice.choice(REGIONS), hidden, erased, committed)


def restore(folder: Path, source: str, hidden: set[str], erased: set[str], committed: dict[str, dict[int, str]]) -> None:
    port, target = PORT, folder / "restored"
    (folder / "second").mkdir()
    sites = [f"{region}=" + ",".join(f"127.0.0.1:{port + 3 * at + n}" for n in range(3)) for at, region in enumerate(REGIONS)]
    subprocess.run(
        [BINARY, "restore", "--dir", target, "--from", folder / "bucket", "--source", source, "--bucket", folder / "second", *sites],
        check=True,
        capture_output=True,
    )
    cluster, nodes = Cluster(target), []
    try:
        for node in cluster.nodes():
            with (target / node / "node.toml").open("a") as file, (target / node / "node.log").open("w") as log:
                file.write(SMALL_FILES)
                file.flush()
                nodes.append(subprocess.Popen([BINARY, "node", "--config", target / node / "node.toml"], stdout=log, stderr=log))
        cluster.insist("status", "--wait", 60)
        check_rest(cluster, "after a restore", hidden)
        await_erasure(cluster)
        check_files("after a restore", folder, erased)
        for region, wanted in committed.items():
            check_resumption(cluster, region, wanted)
        expect(not cluster.panics(), f"after a restore: {cluster.panics()}")
    finally:
        for node in nodes:
            node.kill()


main(case)
