"""A cluster file that has another region in a place must be refused, or its orders hit the wrong region (BUG-3601).

An operator's copy of the file is from before `far` was added, which is accepted. With it they add a region `north`, which so gets far's
place. It never runs, so they write it off, while far is down for a moment. With `control`, the copy is up to date.
"""
import re
import shutil
import time

from deployment_rig import Deployment
from script import CONTROL, PORT, main, say


def case(folder):
    cluster = Deployment(folder, {"east": 3}, ("--lanes", 2, "--shards", 16)).deploy()
    copy = shutil.copy(cluster.file, cluster.home / "copy.toml")
    cluster.add_region("far", cluster.nodes())
    cluster.must("status", "--wait", 60)
    if CONTROL:
        shutil.copy(cluster.file, copy)
    cluster.must("append", "--region", "far", "--shard", 1, "before")
    for number in range(3):
        cluster.must("add-node", "north", f"127.0.0.1:{PORT + 20 + number}", file=copy)
    say(re.findall(r'name = "(\w+)"', copy.read_text()))
    cluster.stop(*cluster.nodes("far"))
    time.sleep(4)
    cluster.show("admin", "retire", "north", "--accept-loss", "--yes", file=copy)
    cluster.start(*cluster.nodes("far"))
    time.sleep(5)
    cluster.show("status")
    cluster.show("append", "--region", "far", "--shard", 1, "after")
    time.sleep(5)
    has_arrived = "after" in cluster.must("read", "--region", "east", "--shard", 1)
    return [] if has_arrived else ["`retire north` retired the healthy region far"]


main(case, seconds=120)
