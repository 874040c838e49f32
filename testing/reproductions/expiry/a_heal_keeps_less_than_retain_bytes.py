"""In a plain heal, lanes that copy ahead of the slowest count towards `retain_bytes`, so nearly all that is readable is deleted.

In a split, far appends 40 MB to one lane, and then 30 MB to the three others. With --control all 70 MB go to the one lane.
"""
import os
import sys
import time
from contextlib import suppress

import sennit
from kafka_rig import KafkaCluster
from script import judge


def test():
    cluster = KafkaCluster("--shards", "16", "--direct", "--retain-bytes", "8MiB", "--link=east,far,rtt=50ms,mbit=40", nodes=4)
    east, far = (sennit.connect(cluster.file, region=region).session() for region in ("east", "far"))
    for number in range(100):
        east.append(number % 16, os.urandom(20_000))
    time.sleep(2)
    cluster.fault("split", "east", "far")
    for number in range(700):
        far.append(0 if number < 400 or "--control" in sys.argv else 1 + number % 3, os.urandom(100_000))
        time.sleep(0.01)
    cluster.fault("heal")
    kept = []
    for _ in range(24):
        time.sleep(0.5)
        with suppress(sennit.Trimmed):
            sizes = [len(entry.data) for entry in east.read(list(range(16)), start="oldest")]
            if sizes.count(20_000) < 100:
                kept.append(sum(sizes))
    print("readable bytes in east, once it had deleted entries:", kept)
    assert kept, "retention deleted nothing"
    return min(kept) < 4 << 20


judge(test)
