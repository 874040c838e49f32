"""`retire` compares names only with the nodes that answered, but then orders those that did not (BUG-3601).

An operator's copy of the cluster file is from before `far` was added. With it they add `north`, which so gets far's place, and start
its nodes. North cannot join, so they write it off, just while east is paused for a few seconds. Far is healthy throughout.
The bug: east wakes, and retires far for good. With `--control`, east is not paused.
"""
import shutil
import signal
import sys
import time

from deployment_rig import Deployment
from script import main, say

CONTROL = bool({"control", "--control"} & set(sys.argv))


def case(folder):
    cluster = Deployment(folder, {"east": 3}, ("--lanes", 2, "--shards", 16)).deploy()
    stale = cluster.file.read_text()
    cluster.add_region("far", cluster.nodes())
    cluster.must("status", "--wait", 60)
    newest = shutil.copy(cluster.file, cluster.home / "newest.toml")
    cluster.file.write_text(stale)
    north = [cluster.add_node("north") for _ in range(3)]
    cluster.install(*north)
    cluster.start(*north)
    time.sleep(2)
    paused = [] if CONTROL else cluster.nodes("east")
    cluster.send(signal.SIGSTOP, *paused)
    retire = cluster.spawn("admin", "retire", "north", "--accept-loss", "--yes")
    time.sleep(8)
    cluster.send(signal.SIGCONT, *paused)
    say("retire north:", retire.communicate()[0], "exit", retire.returncode)
    cluster.stop(*north)
    cluster.file = newest
    time.sleep(4)
    cluster.show("status")
    cluster.show("append", "--region", "far", "--shard", 1, "after")
    time.sleep(2)
    has_arrived = "after" in cluster.must("read", "--region", "east", "--shard", 1)
    return [] if has_arrived else ["`retire north` retired the healthy region far"]


main(case, seconds=150)
