"""A region whose oldest entries are only in its bucket."""

import json
import re
import shutil

from cluster import BUCKET, NUMBERED, Cluster, brief, need, until

# Six times what the disk may keep.
LINES = [f"entry {n} {'filler ' * 3000}".encode() for n in range(300)]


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
        answers = []
        for start in range(0, len(LINES), 5):
            answers += c.out("east", "append", "--shard", 0, "--json", input=b"\n".join(LINES[start : start + 5]) + b"\n").splitlines()
            c.uploaded()
        until(lambda: count_on_disk(c) < len(LINES) / 2, "most entries to be evicted")
        c.kill_nodes()
        need(not list(c.dir.glob("*/data/*.pack")), "the entries were compressed, and so may not have been evicted")
    return [json.loads(line)["stamp"] for line in answers]


def count_on_disk(c):
    try:
        return len({it for file in c.dir.glob("*/data/*") for it in re.findall(rb"entry \d+ ", file.read_bytes())})
    except FileNotFoundError:
        return len(LINES)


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
        checker.same("the evicted entries", got, list(zip(stamps, map(brief, LINES), strict=True)))
