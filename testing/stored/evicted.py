"""A region whose oldest entries are only in its bucket."""

import hashlib
import json
import math
import re
import shutil
from base64 import b85encode

from cluster import BUCKET, NUMBERED, Cluster, brief, need, until
from record import formats


def lines_at(store_format: int) -> list[bytes]:
    """Six times what the disk may keep. From format 8 on, heads compress, so a filler repeats only far enough apart for xz to see it."""

    def filler(n: int) -> bytes:
        return b"filler " * 3000 if store_format < 8 else b85encode(hashlib.shake_128(bytes([n % 10])).digest(16_800))

    return [b"entry %d %s" % (n, filler(n)) for n in range(300)]


def record(top, first, second):
    (top / "bucket-east").mkdir(parents=True)
    with Cluster(first, top) as c:
        c.dev("--regions", "east", "--nodes", 1, "--lanes", 1, "--shards", len(NUMBERED), "--bucket", BUCKET)
        c.configure(
            '[storage]\nlocal_bytes = "1MiB"\ncompact_after = "1h"\n[tuning]\nreplicas = 1\nmin_replicas = 1\nupload_after = "200ms"\n'
        )
        c.stop()
        c.program = second
        c.start()
        # A few at a time, because a node that is short of room compresses what it cannot evict yet.
        answers, lines = [], lines_at(min(formats(c)))
        for start in range(0, len(lines), 5):
            answers += c.out("east", "append", "--shard", 0, "--json", input=b"\n".join(lines[start : start + 5]) + b"\n").splitlines()
            c.uploaded()
        until(lambda: count_on_disk(c) < len(lines) / 2, "most entries to be evicted")
        c.kill_nodes()
        need(not list(c.dir.glob("*/data/*.pack")), "the entries were compressed, and so may not have been evicted")
    return [json.loads(line)["stamp"] for line in answers]


def count_on_disk(c):
    try:
        return len({it for file in c.dir.glob("*/data/*") for it in re.findall(rb"entry \d+ ", file.read_bytes())})
    except FileNotFoundError:
        return math.inf


def check(checker, top, stamps):
    checker.begin("reading evicted entries")
    with Cluster(checker.program, top) as c:
        c.take_ports()
        shutil.move(top / "bucket-east", top / "moved-east")
        c.start()
        alone = c.run("east", "read", "--shard", 0, "--timeout", "2s")
        checker.same("a read without the bucket", (alone.returncode, alone.stdout), (1, b""))
        c.out(None, "admin", "set", "--bucket", top / "moved-{region}", "--copied")
        c.healthy()
        got = [(it["stamp"], it["data"]) for it in c.read("east", ["0"])]
        checker.same("the evicted entries", got, list(zip(stamps, map(brief, lines_at(min(checker.told["formats"]))), strict=True)))
