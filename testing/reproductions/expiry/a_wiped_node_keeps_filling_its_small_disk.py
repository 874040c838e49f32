"""Three small disks hold a steady load of text, which fits only because it is compacted. One of them is then wiped (BUG-4800).

The bug: that node fills its disk, loses its lanes, frees a little and takes them again, over and over. With `control`, it keeps its disk.
"""
import multiprocessing
import time
from collections import deque
from contextlib import suppress
from itertools import count
from pathlib import Path

import sennit
from dev_rig import DevCluster
from script import CLEAN_UPS, CONTROL, judge, say

WRITERS, RATE = 3, 12_000
TEXT = b'%012d{"order":%d,"side":"buy","status":"accepted","currency":"EUR","venue":"kestrel-east","price":%d,"note":"leave it with a neighbour"}'


def write(file: Path, writer: int) -> None:
    session, waiting, due = sennit.connect(file, region="east").session(), deque[sennit.Pending](), time.monotonic()
    for number in count(writer, WRITERS):
        due = max(due + 1 / RATE, time.monotonic() - 0.2)
        if due > time.monotonic():
            time.sleep(0.002)
        waiting.append(session.submit(number % 2 * (number * 7919 // 2 % 400), TEXT % (number, number * 7919, number * 31 % 9973)))
        while waiting and waiting[0].done():
            with suppress(sennit.SennitError):
                waiting.popleft().result()


def shows_bug() -> bool:
    with DevCluster("--direct", "--retain-age", "45s", "--max-bytes", "160MiB", lanes=3) as cluster:
        for writer in range(WRITERS):
            process = multiprocessing.Process(target=write, args=(cluster.file, writer))
            process.start()
            CLEAN_UPS.append(process.kill)
        time.sleep(45)
        say(cluster.must("status", "--wait", 10))
        cluster.fault("restart", "east-2", *["--wipe"] * (not CONTROL))
        time.sleep(10)
        done = cluster.run("status", "--wait", 50)
        say(done.stdout)
        return done.returncode != 0 and "keep changing replicas" in done.stdout


judge(shows_bug)
