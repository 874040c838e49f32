"""Heads' questions took no relay through a third region, though entries did (BUG-3761).

East and far are cut apart, and both reach central. East appends one entry, which far gets, and is then idle.
The bug: with a retention of 2 s, east still has it after 25 s. With `--control`, no link is cut.
"""
import sys
import time

from cut_rig import CutCluster
from plain_rig import run

CONTROL = bool({"control", "--control"} & set(sys.argv))


def scenario(_):
    cluster = CutCluster({"east": 1, "far": 1, "central": 1}, lanes=2, relayed=lambda a, b: True, found=("--retain-age", "2s"))
    if not CONTROL:
        cluster.cut(["east-1"], ["far-1"])
    time.sleep(2)
    follower = iter(cluster.connect("far").session().read(0, follow=True))
    cluster.must("append", "--region", "east", "--shard", 0, "entry")
    assert next(follower).data == b"entry"
    began = time.monotonic()
    while (is_kept := cluster.must("read", "--region", "east", "--shard", 0, "--from", "oldest")) and time.monotonic() - began < 25:
        time.sleep(0.3)
    print("kept" if is_kept else "gone", f"after {time.monotonic() - began:.0f} s")
    return is_kept


run(scenario, seconds=285)
