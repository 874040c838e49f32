"""In a split, old history that a node copies from its peers counts as backlog, so the region refuses appends.

Disks of 256 MiB hold 100 MB that every region has. East is cut off, and appends 6 KB a second. Two of its nodes get new disks, in turn.
With --control they restart with the disks that they had.
"""
import os
import shutil
import sys
import time

import sennit
from script import background, main, say
from split_rig import SplitCluster

QUOTA = '[storage]\nmax_bytes = "256MiB"'


def case(folder):
    cluster = SplitCluster(folder, {"east": 3, "central": 3, "far": 3}, "--retain-age", "7d", config=QUOTA).deploy()
    client = cluster.connect("east")
    topic, session = client.create_topic("orders", 8), client.session()
    for _ in range(1000):
        session.append(topic, os.urandom(100_000))
        time.sleep(0.01)
    time.sleep(3)
    cluster.must("status", "--wait", 60)
    cluster.split(("east", "central"), ("east", "far"))
    stored, refused = [], []

    def trickle():
        while True:
            try:
                stored.append(session.append(topic, b"x" * 100))
            except sennit.SennitError as error:
                refused.append(repr(error))
            time.sleep(0.015)

    background(trickle)
    for node in "east-1", "east-2":
        time.sleep(2)
        cluster.kill(node)
        if "--control" not in sys.argv:
            shutil.rmtree(cluster.home / node / "data")
        cluster.start(node)
        time.sleep(12)
        say(node, "is back;", len(stored), "stored,", len(refused), "refused")
    time.sleep(10)
    before = len(stored), len(refused)
    time.sleep(10)
    say(cluster.run("status").stdout)
    say("in the last 10 s:", len(stored) - before[0], "stored,", len(refused) - before[1], "refused")
    return [f"{len(refused)} appends were refused with a backlog of {len(stored) * 100} bytes: {refused[-1]}"] if refused else []


main(case)
