"""`group reset --to oldest` exits with 0 and does nothing, and a new group from `oldest` never begins.

A group may have 2,048 shards, but a record with over 1,024 distinct places cannot be read back, and only snapshots check
that. Here two topics have each shard trimmed at its own place, as Kafka's DeleteRecords does. The control's topics have
500 shards each, in place of 520.
"""
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import sennit
from http_rig import create_settled, ok, run

CONTROL = bool({"control", "--control"} & set(sys.argv))
SHARDS = 500 if CONTROL else 520


def check(cluster):
    node, client = cluster.endpoints()[0], sennit.connect(cluster.file)
    session = client.session()

    def command(*words):
        try:
            line = [os.environ["SENNIT"], "--cluster", cluster.file, "--timeout", "10s", *words]
            done = subprocess.run(line, capture_output=True, timeout=25)
        except subprocess.TimeoutExpired:
            print(*words, "-> still running after 25 s")
            return None
        lines = done.stdout.count(b"\n")
        print(*words, f"-> exit {done.returncode}, {lines} lines", done.stderr.decode()[:150].strip())
        return lines

    for name in ("jobs", "mail"):
        create_settled(node, name, SHARDS)
        topic = client.topic(name)
        for data in (b"done", b"waiting"):
            for number in range(SHARDS):
                session.append(topic.shard(number), data)
    assert command("read", "--topic", "jobs,mail", "--group", "old") == 4 * SHARDS

    def trim(shard):
        ok(node, "POST", "/v1/trim", shards=shard, before=ok(node, "GET", "/v1/read", shards=shard, limit=1)["bookmark"])

    with ThreadPoolExecutor(32) as pool:
        list(pool.map(trim, [f"{name}/{number}" for name in ("jobs", "mail") for number in range(SHARDS)]))
    left = command("read", "--topic", "jobs,mail", "--from", "oldest")
    assert left == 2 * SHARDS
    command("group", "reset", "old", "--to", "oldest")
    old = command("read", "--topic", "jobs,mail", "--group", "old")
    new = command("read", "--topic", "jobs,mail", "--group", "new", "--from", "oldest")
    print("the new group's log:", ok(node, "GET", "/v1/topics/_group.new"))
    return (old, new) != (left, left)


run(check)
