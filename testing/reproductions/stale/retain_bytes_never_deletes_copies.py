"""`retain_bytes` deletes nothing if each atomic entry's first shard is trimmed, so the log grows far beyond it.

Each job goes atomically to a queue (shard 0), which its worker trims, and to an audit shard (1), which `retain_bytes` should bound.
`compact_after` is lowered only to save time. `control` swaps the two shards. With `topics`, the queue is a topic that keeps 2 s, and nobody trims.
"""
import random
import sys
import time
from datetime import timedelta

from disk_rig import DiskCluster
from script import CONTROL, main, say

RETAINED = 16 << 20


def case(folder):
    cluster = DiskCluster(folder, "old", {"east": 3}, '[storage]\ncompact_after = "1s"\n').found("--retain-bytes", RETAINED)
    client, has_topics = cluster.connect(), "topics" in sys.argv
    session, (queue, audit) = client.session(), (1, 0) if CONTROL else (0, 1)
    if has_topics:
        topics = sorted((client.create_topic(name, 4) for name in ("one", "two")), key=lambda it: it.shard(0), reverse=CONTROL)
        client.set_retention(topics[0].name, timedelta(seconds=2))
        queue, audit = (it.shard(0) for it in topics)
    for _ in range(20):
        for _ in range(100):
            session.append([queue, audit], random.randbytes(30_000))
        if not has_topics:
            reader = session.read(queue, start="oldest")
            list(reader)
            session.trim(queue, reader.bookmark)
        time.sleep(2 if has_topics else 1)
    time.sleep(5)
    kept = sum(len(entry.data) for entry in session.read(audit, start="oldest"))
    words = f"the audit shard keeps {kept / 2**20:.1f} MiB of 57.2, with retain_bytes at 16 MiB"
    say(words)
    return [words] * (kept > 2 * RETAINED)


main(case, seconds=285)
