"""`retain_bytes` still counts an atomic entry several times if its lanes also carry a queue that is trimmed.

`compact_after` is lowered only to save time. `control` has no queue.
"""
import random
import time

from disk_rig import DiskCluster
from script import CONTROL, main, say

RETAINED = 16 << 20


def case(folder):
    cluster = DiskCluster(folder, "old", {"east": 3}, '[storage]\ncompact_after = "1s"\n').found("--retain-bytes", RETAINED)
    session, queue = cluster.connect().session(), range(4, 8)
    for _ in range(20):
        for n in range(16):
            session.append([(n + step) % 4 for step in range(3)], random.randbytes(30_000))
        if not CONTROL:
            for n in range(48):
                session.append(queue[n % 4], random.randbytes(30_000))
            reader = session.read(queue, start="oldest")
            list(reader)
            session.trim(queue, reader.bookmark)
        time.sleep(1)
    time.sleep(5)
    kept = sum(len(entry.data) for entry in session.read(range(4), start="oldest"))
    words = f"{kept / 2**20:.1f} MiB of 9.2 are left, with retain_bytes at 16 MiB and at most 1.4 MiB in the queue"
    say(words)
    return [words] * (kept < 320 * 30_000)


main(case, seconds=285)
