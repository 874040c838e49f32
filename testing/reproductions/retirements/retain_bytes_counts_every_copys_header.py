"""`retain_bytes` must count each atomic entry once.

Entries of 100 bytes go to 16 shards each, until they amount to 40% of `retain_bytes`. The bug: most of them are dropped, since
every tally counts the header of every copy. With `three`, they have three shards and amount to 80%. With `control`, they have one.
Segments are small only to save time.
"""
import os
import sys
import time

from deployment_rig import Deployment
from script import CONTROL, main, say

RETAINED, SIZE, BATCH = 4 << 20, 100, 200


def case(folder):
    flags = ("--lanes", 4, "--shards", 16, "--retain-bytes", RETAINED)
    cluster = Deployment(folder, {"east": 3}, flags=flags, config='[storage]\nsegment_bytes = "256KiB"\n').deploy()
    width, share = (3, 0.8) if "three" in sys.argv else (16, 0.4)
    session, shards = cluster.connect("east").session(), list(range(1 if CONTROL else width))
    batches = int(share * RETAINED / SIZE / BATCH)
    for _ in range(batches):
        for pending in [session.submit(shards, os.urandom(SIZE)) for _ in range(BATCH)]:
            pending.result()
    time.sleep(4)
    kept = sum(1 for _ in session.read(0, start="oldest"))
    words = f"{kept} of {batches * BATCH} entries are left, which is {kept * SIZE / RETAINED:.0%} of retain_bytes"
    say(words)
    return [words] * (kept < batches * BATCH)


main(case)
