"""While lanes fail over, a read of two shards from `oldest` gives an entry, and then leaves out later ones, with no error.

One region has `retain_bytes`, and a topic that is kept for ever, so the others expire by cutoffs. One writer appends numbered
entries to a topic of four shards, a round at a time. Nodes are restarted and paused. A reader from `oldest` then gets one shard
from an earlier horizon than the other, and so gets effects without their causes. It should lack "nothing after its first entry"
(promise 4, and TRIM/Reading what is left).

Cause, from reading: the reader begins each shard at its own cutoff, and relies on the answers' `expired` to level them
(crates/client/src/machine/read/pass.rs:402). There are two ways for it to learn a cutoff without that horizon:
- A node that is not an up-to-date member takes new cutoffs from `CommitInfo`, which has no `expired`
  (crates/protocol/src/lane/log/mod.rs:253). It then answers with those, and its old state's horizon (server/inputs.rs:344).
- After a page with tombstones (pass.rs:339), it waits only 400 ms for the node that sent it, and then goes by another
  replica's answer from the start of that wait (read/cutoffs.rs:53).

It is a rare race, so the script tries for four minutes, and a pass proves little. The control has no faults.
"""

import itertools
import os
import random
import time

import sennit
from plain_rig import PlainCluster
from script import CONTROL, background, judge, say

READERS = 24
ROUND = 8


def shows_bug():
    cluster = PlainCluster({"east": 4}, 4, '[storage]\nmax_bytes = "60MiB"\n', found=["--retain-bytes", "2MiB", "--yes"])
    client = cluster.connect()
    topic = client.create_topic("d", 4)
    client.create_topic("f", 1, "forever")
    stamps, holes, reads = {}, [], itertools.count()

    def write():
        session = client.session()
        for first in itertools.count(0, ROUND):
            numbers = range(first, first + ROUND)
            pending = {it: session.submit(topic.shard(it % 4), b"%08d" % it + os.urandom(8000)) for it in numbers}
            for number, append in pending.items():
                try:
                    stamps[number] = append.result()
                except sennit.SennitError:
                    pass
            time.sleep(0.02)

    def read(own):
        session, topic = own.session(), own.topic("d")
        while True:
            shards = random.sample(range(4), 2)
            try:
                with session.read([topic.shard(it) for it in shards], start="oldest") as reader:
                    entries = list(itertools.islice(reader, 30))
            except sennit.SennitError:
                time.sleep(0.02)
                continue
            next(reads)
            got = [int(it.data[:8]) for it in entries]
            # One region's entries replay in the order of their stamps.
            absent = [it for it in range(min(got, default=0), max(got, default=0)) if it % 4 in shards and it not in got]
            if missing := [it for it in absent if it in stamps and entries[0].stamp < stamps[it] < entries[-1].stamp]:
                holes.append(f"a read of shards {shards} gave {got[:12]}, and left out {missing}")

    background(write)
    for own in [cluster.connect(timeout=4) for _ in range(READERS)]:
        background(read, own)
    deadline = time.monotonic() + 240
    while not holes and time.monotonic() < deadline:
        time.sleep(0.8)
        if not CONTROL:
            cluster.kill(node := random.choice(cluster.nodes()))
            cluster.start(node)
            time.sleep(random.random())
            cluster.pause(node := random.choice(cluster.nodes()))
            time.sleep(random.choice([0.2, 0.45, 0.6]))
            cluster.resume(node)
    say(f"after {next(reads)} reads:", *holes[:3] or ["no hole"])
    return bool(holes)


judge(shows_bug)
