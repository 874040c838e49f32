"""Producers in every codec and transfers over HTTP write one topic under a quota that changes, while nodes fail, lanes split and the
topic's codec changes. Consumers follow it with small and large limits, and then seek at random. All must agree with a native reader.
"""

import json
import os
import random
import threading
import time
from collections import Counter
from pathlib import Path
from typing import Any

from confluent_kafka import OFFSET_BEGINNING, Consumer, Message, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource
from rig import SMALL_FILES, Cluster, background, expect, main, started
from script import say

REGIONS, SEED, SHARDS = ["east", "far"], int(os.environ.get("SEED", "1")), 3
# Each region's offsets begin at a multiple of this.
REGION_STRIDE = 1 << 39
stop = threading.Event()
# By an entry's id: its key, data and headers.
sent: dict[str, tuple[bytes | None, bytes, list[tuple[str, bytes]]]] = {}
# For a Kafka record, its region, partition and offset.
acknowledged: dict[str, tuple[str, int, int] | None] = {}
failures: Counter[str] = Counter()


def draft(name: str) -> tuple[bytes | None, bytes, list[tuple[str, bytes]]]:
    filler = random.choice([b"", b"squeezable " * 9, b"squeezable " * 400, os.urandom(90).hex().encode()])
    filler = filler if random.randrange(500) else b"large " * 100_000
    sent[name] = (f"k{random.randrange(9)}".encode(), f"{name} ".encode() + filler, [("h", name.encode())] * random.randrange(2))
    return sent[name]


def produce(config: dict[str, Any], region: str, codec: str) -> None:
    def note(error: object, record: Message) -> None:
        if error:
            failures[f"{codec}: {error}"] += 1
        else:
            acknowledged[record.value().split()[0].decode()] = (region, record.partition(), record.offset())

    options = {"enable.idempotence": True, "compression.type": codec, "partitioner": "murmur2_random", "linger.ms": 30}
    producer, number = Producer(config | options), 0
    while not stop.is_set():
        for _ in range(random.choice([1, 20]) * (len(producer) < 2000)):
            key, data, headers = draft(f"{region}-{codec}/{(number := number + 1)}")
            producer.produce("orders", data, key, headers=headers, on_delivery=note)
        producer.poll(0)
        time.sleep(0.15)
    expect(producer.flush(120) == 0, f"{codec} was starved")


def transfer(cluster: Cluster, region: str) -> None:
    number = 0
    while not stop.is_set():
        key, data, headers = draft(name := f"{region}-http/{(number := number + 1)}")
        entry = {
            "key": key and key.decode(),
            "keys": ["other", "long" * 20],
            "data": data.decode(),
            "headers": {a: b.decode() for a, b in headers},
        }
        status, answer = cluster.ask(region, "/v1/append/batch", [entry], key=cluster.ask(region, "/v1/keys", "")[1]["key"], topic="orders")
        expect(status == 200, f"a transfer gave {answer}")
        acknowledged[name] = None
        time.sleep(0.1)


def name_of(record: Message) -> str:
    assert not record.error(), record.error()
    name = record.value().split()[0].decode()
    headers = [it for it in record.headers() or [] if not it[0].startswith("sennit.")]
    is_copy = dict(record.headers() or []).get("sennit.atomic", b"").endswith(b"copy")
    expect(
        (record.key(), record.value(), headers) == (None if is_copy else sent[name][0], *sent[name][1:]),
        f"{name} came with {record.key()} and {headers}",
    )
    return name


def consumer_of(config: dict[str, Any], limit: int) -> Consumer:
    options = {"group.id": "none", "enable.auto.commit": False, "check.crcs": True, "auto.offset.reset": "error"}
    return Consumer(config | options | {"max.partition.fetch.bytes": limit, "fetch.wait.max.ms": 50})


def follow(config: dict[str, Any], limit: int, logs: list[list[str]], ends: list[int]) -> None:
    consumer = consumer_of(config, limit)
    consumer.assign([TopicPartition("orders", it, OFFSET_BEGINNING) for it in range(SHARDS)])
    while not ends or [len(it) for it in logs] != ends:
        if record := consumer.poll(0.2):
            log, name = logs[record.partition() or 0], name_of(record)
            assert record.offset() % REGION_STRIDE == len(log), f"offset {record.offset()} came for {len(log)}"
            log.append(name)
    consumer.close()


def case(folder: Path) -> None:
    dice = random.Random(SEED)
    with started(folder, "--regions", "east,far", "--nodes", "3", "--tls", config=SMALL_FILES.replace("512KiB", "2MiB")) as cluster:
        cluster.must("topic", "create", "orders", "--shards", SHARDS)
        cluster.insist("topic", "describe", "orders", "--region", "far")
        token = cluster.must("token", "add", "hog", "--append", "all", "--read", "all").strip()
        time.sleep(2)
        hog, admin = Cluster(cluster.folder), AdminClient(cluster.kafka("east"))
        hog.token = token
        configs = {it: hog.kafka(it) for it in REGIONS}
        writers = [
            background(produce, configs[REGIONS[n % 2]], REGIONS[n % 2], it)
            for n, it in enumerate(["none", "gzip", "snappy", "lz4", "zstd"])
        ]
        writers += [background(transfer, hog, it) for it in REGIONS]
        ends: dict[str, list[int]] = {it: [] for it in REGIONS}
        seen: dict[tuple[str, int], list[list[str]]] = {
            (it, limit): [[] for _ in range(SHARDS)] for it in REGIONS for limit in [300, 1 << 20]
        }
        readers = [background(follow, configs[it], limit, logs, ends[it]) for (it, limit), logs in seen.items()]
        for codec in [*dice.sample(["gzip", "snappy", "lz4", "zstd", "uncompressed"], 5), "producer"]:
            cluster.must("token", "quota", "hog", "--append", dice.choice(["20KB", "200KB"]), "--read", dice.choice(["20KB", "300KB"]))
            grow = background(cluster.insist, "admin", "grow", "--lanes", 6 if codec == "lz4" else 3, "--yes") if codec == "lz4" else None
            cluster.break_something(dice, REGIONS)
            change = ConfigEntry("compression.type", codec, incremental_operation=AlterConfigOpType.SET)
            for it in admin.incremental_alter_configs([ConfigResource("topic", "orders", incremental_configs=[change])]).values():
                say(codec, it.exception() or "")
            if grow:
                grow.join()
        cluster.must("token", "quota", "hog", "--append", "unlimited", "--read", "unlimited")
        stop.set()
        for it in writers:
            it.join()
        time.sleep(3)
        say(len(acknowledged), "acknowledged of", len(sent))
        expect(not failures, f"producers failed: {failures}")
        truth = {}
        for region in REGIONS:
            reads = [cluster.must("read", "--shard", f"orders/{it}", "--json", "--region", region) for it in range(SHARDS)]
            logs = truth[region] = [[json.loads(line)["data"].split()[0] for line in it.splitlines()] for it in reads]
            ends[region] += map(len, logs)
            expect(set(acknowledged) <= {name for log in logs for name in log}, f"{region} lacks an entry")
            expect(all(len(set(it)) == len(it) for it in logs), f"{region} repeats an entry")
            places = [(name, *it[1:]) for name, it in acknowledged.items() if it and it[0] == region]
            say(region, "gave", sum(it[2] < 0 for it in places), "negative offsets")
            expect(
                not (wrong := [it for it in places if it[2] >= 0 and logs[it[1]][it[2] % REGION_STRIDE] != it[0]]),
                f"wrong offsets: {wrong[:5]}",
            )
            for log in logs:
                last: dict[str, int] = {}
                for writer, number in (it.split("/") for it in log):
                    expect(last.get(writer, 0) < int(number), f"{writer}/{number} is out of order in {region}")
                    last[writer] = int(number)
        for it in readers:
            it.join(120)
        for (region, limit), logs in seen.items():
            expect(logs == truth[region], f"with a limit of {limit}, {region} gave {[len(it) for it in logs]} of {ends[region]}")
        consumer = consumer_of(configs["east"], 5000)
        for _ in range(40):
            offset = dice.randrange(ends["east"][partition := dice.randrange(SHARDS)])
            consumer.assign([TopicPartition("orders", partition, offset)])
            record = consumer.poll(60)
            expect(
                record and (record.offset(), name_of(record)) == (offset, truth["east"][partition][offset]),
                f"a seek to {offset} went wrong",
            )
        consumer.close()


main(case)
