"""Two regions with what format 8 added: split lanes, compressed chunks, erasures, rewritten objects, quotas and numberings.

The first round ends in packs, checkpoints and rewritten objects. The second is only in the newest records, and its erasure,
which far has not heard of, is left for a later release to finish.
"""

import contextlib
import hashlib
import json
import re
import shutil
import signal
import time
from pathlib import Path
from typing import Any

from check import Checker
from cluster import BUCKET, NUMBERED, REGIONS, Cluster, need, until
from contents import KEYS
from kafka_calls import Broker
from record import configure
from wire import FAR

Json = dict[str, Any]

LANES = {"packed": 4, "logged": 8}
TOPICS = {"orders": 8, "people": 1}
SHARDS = [*NUMBERED, *(f"{name}/{n}" for name, count in TOPICS.items() for n in range(count))]
TEXT = "the same words in every order, " * 4
QUOTAS = {"append": 10_000_000, "read": 50_000_000}


def secret(label: str) -> bytes:
    """Nothing compresses it, so a search of the files finds it."""
    return hashlib.shake_128(label.encode()).digest(2000)


def holders(top: Path, pattern: str, data: bytes) -> list[str]:
    """The files that have the middle of this."""
    found = []
    for path in top.glob(pattern):
        with contextlib.suppress(FileNotFoundError):
            if path.is_file() and data[len(data) // 2 :][:64] in path.read_bytes():
                found.append(str(path.relative_to(top)))
    return found


def on_disks(c: Cluster, data: bytes) -> list[str]:
    return holders(c.dir, "*/data/**/*", data)


def await_erasure(c: Cluster) -> None:
    c.wait(lambda: (it := c.status()["erasure"]) and not it["waits"], "the erasure")


def store_orders(c: Cluster, label: str) -> list[str]:
    """Entries that compress, on every lane, and atomic ones across lanes. Returns their stamps."""
    stamps = []
    for region in REGIONS:
        body = json.dumps([{"key": key, "data": f"{label} {n} {TEXT}"} for key in KEYS for n in range(10)])
        stamps += c.post(region, "/v1/append/batch", body, topic="orders")["stamps"]
        stamps += [c.post(region, "/v1/append", label, shards=shards)["stamp"] for shards in (*NUMBERED, "0-7", "1,3")]
    return stamps


def store_round(c: Cluster, told: Json, label: str) -> None:
    """Stores orders on both sides of a split of the lanes, and a secret among entries that must stay."""
    told["kept"] += store_orders(c, f"{label} before")
    c.exchange(SHARDS)
    told["bookmarks"].append(c.mark("east", SHARDS[:-1]))
    c.out(None, "admin", "grow", "--lanes", LANES[label], "--yes")
    c.healthy()
    c.out("east", "topic", "create", label, "--shards", 1)
    c.post("east", "/v1/append", secret(label), topic=label)
    if label == "packed":
        c.post("east", "/v1/append", secret("person"), topic="people")
        told["person"] = c.mark("east", ["people/0"])["text"]
    told["kept"] += [c.post("east", "/v1/append", label, topic="people")["stamp"], *store_orders(c, f"{label} after")]
    c.exchange([*SHARDS, f"{label}/0"])
    c.uploaded()


def answers(c: Cluster, region: str, told: Json, shift: int = 0) -> Json:
    """All that can be asked without changing anything. `shift` is what a restore has added to offsets."""
    broker = Broker(c, region)
    return {
        "the order": c.read(region, SHARDS, "--from", "oldest"),
        "reads from before each split": [c.read(region, it["shards"], "--bookmark", c.file(it["text"])) for it in told["bookmarks"]],
        "a key's entries": c.entries(region, "--topic", "orders", "--key", KEYS[0], "--only"),
        "an erased shard": c.read(region, ["people/0"]),
        "the offsets of what an erasure left": [offset - shift for offset in broker.bounds("people")],
        "Kafka's records": [[offset - shift, rest] for offset, _time, rest in broker.records("orders")],
    }


def verify(told: Json) -> None:
    """The recorded answers must agree with what was sent."""
    for region, said in told["answers"].items():
        base, order = FAR * REGIONS.index(region), [it["stamp"] for it in said["the order"]]
        need(sorted(order) == sorted(told["kept"]), f"{region} has other entries")
        for mark, got in zip(told["bookmarks"], said["reads from before each split"], strict=True):
            due = [it for it in said["the order"] if it["stamp"] not in mark["had"] and it["shards"] != ["people/0"]]
            need(got == due, f"{region} resumes elsewhere")
        need(len(said["a key's entries"]) == 80, f"{region} lacks some of a key's entries")
        need(said["an erased shard"] == "trimmed", f"{region} reads an erased entry")
        need(said["the offsets of what an erasure left"] == [base + 1, base + 3], f"{region}'s offsets have moved")
        count = sum(it["shards"] == ["orders/0"] for it in said["the order"])
        need(count > 0 and [it[0] for it in said["Kafka's records"]] == [*range(base, base + count)], f"{region} has other offsets")


def record(top: Path, first: Path, second: Path) -> Json:
    for region in REGIONS:
        (top / f"bucket-{region}").mkdir(parents=True)
    told: Json = {"kept": [], "bookmarks": []}
    with Cluster(first, top) as c:
        shape = ("--regions", ",".join(REGIONS), "--nodes", 1, "--lanes", 2, "--shards", len(NUMBERED))
        c.dev(*shape, "--bucket", BUCKET)
        eraser = c.out(None, "token", "add", "eraser", "--read", "all", "--erase", "all")
        c.out(None, "token", "add", "importer", "--append", "all", "--read", "all")
        c.out(None, "token", "quota", "importer", "--append", f"{QUOTAS['append']}B", "--read", f"{QUOTAS['read']}B")
        configure(c, "2s", "30days")
        for name, count in TOPICS.items():
            c.out("east", "topic", "create", name, "--shards", count)
        until(lambda: c.run("far", "topic", "describe", "people").returncode == 0, "far to have the topics")

        store_round(c, told, "packed")
        for data in secret("packed"), secret("person"):
            need(on_disks(c, data) and holders(top, "bucket-far/**/*", data), "a search does not find a secret")
        c.out("east", "erase", "--topic", "packed", "--yes", token=eraser)
        c.out("east", "erase", "--shard", "people/0", "--before", c.file(told["person"]), "--yes", "--wait", 170, token=eraser)
        await_erasure(c)
        c.wait(lambda: all(list(data.glob("*.pack")) for data in c.dir.glob("*/data")), "a pack on every node")
        for data in secret("packed"), secret("person"):
            need(not (left := holders(top, "**/*", data)), f"the erasure has left its bytes in {left}")

        if second != first:
            c.stop()
            c.program = second
            c.dev(*shape)
        configure(c, "1h", "30days")
        store_round(c, told, "logged")
        need(on_disks(c, secret("logged")) and not on_disks(c, TEXT.encode() * 2), "the log is not compressed")
        told["answers"] = {region: answers(c, region, told) for region in REGIONS}
        verify(told)
        c.out(None, "fault", "split", *REGIONS)
        c.out("east", "erase", "--topic", "logged", "--yes", token=eraser)
        time.sleep(3)
        c.uploaded()
        c.kill_nodes()
    return told


def check(checker: Checker, top: Path, told: Json) -> None:
    def check_region(c: Cluster, region: str, shift: int = 0) -> None:
        for what, got in answers(c, region, told, shift).items():
            checker.same(f"{region}: {what}", got, told["answers"][region][what])

    def check_erased(c: Cluster, buckets: str) -> None:
        await_erasure(c)
        for label in ("packed", "person", "logged"):
            left = on_disks(c, secret(label)) + holders(top, f"{buckets}-*/**/*", secret(label))
            checker.same(f"the files that have the secret `{label}`", left, [])

    for region in REGIONS:
        (top / f"bucket-{region}").rename(top / f"stored-{region}")
        shutil.copytree(top / f"stored-{region}", top / f"continued-{region}")
    with Cluster(checker.program, top) as c:
        checker.begin("opening split lanes, with the regions apart and no bucket")
        c.take_ports()
        c.start(apart=True)
        for region in REGIONS:
            check_region(c, region)
            metrics = c.http(region, "GET", "/metrics")[1]
            quotas = re.findall(r'^sennit_token_quota_bytes_per_second\{.*"importer".*traffic="(\w+)".*} (\S+)', metrics, re.M)
            checker.same(f"{region}: a token's quotas", {name: float(rate) for name, rate in quotas}, QUOTAS)
        checker.same("far has the secret that it is yet to erase", bool(holders(c.dir, "far-1/data/*", secret("logged"))), True)
        checker.damage(c)
        c.stop(signal.SIGKILL)

        checker.begin("finishing an erasure")
        c.start()
        c.out(None, "admin", "set", "--bucket", top / "continued-{region}", "--copied")
        c.healthy()
        check_erased(c, "continued")
        for region in REGIONS:
            check_region(c, region)
        new = store_orders(c, "new")
        c.exchange(SHARDS)
        for region in REGIONS:
            got, old = c.read(region, SHARDS, "--from", "oldest"), told["answers"][region]["the order"]
            checker.same(f"{region}: old entries stay first", got[: len(old)], old)
            checker.same(f"{region}: new entries on split lanes", sorted(it["stamp"] for it in got[len(old) :]), sorted(new))
        checker.damage(c)

    checker.begin("restoring split lanes from rewritten objects")
    if checker.run_restore(top, "stored-east", "restored"):
        with Cluster(checker.program, top, "restored") as c:
            c.configure_stopped('[tuning]\nupload_after = "2s"\n')
            c.start()
            c.healthy()
            check_region(c, "east", Broker(c, "east").bounds("orders")[0])
            check_erased(c, "restored")
