"""Two regions of ten nodes reach each other through one slow TCP proxy, with `[dial]`, on two cores. There is no load, and one split of 4 s.

The bug: the nodes begin some 1,600 connections a second, the proxy cannot keep up, and the links stay down.
The promise: 8, "while any path joins two regions, entries flow along it".
The cause: crates/node/src/peer/dial.rs:83-99, as in redials_keep_a_healed_link_full.py.

With `control`, a firewall lets only 100 connections a second reach the same proxy. It needs root, for a network namespace.
"""
import ctypes
import os
import subprocess
import time

assert ctypes.CDLL(None).unshare(0x40000000) == 0
subprocess.run("ip link set lo up".split(), check=True)
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])

from script import CONTROL, PORT, folder, judge, say  # noqa: E402
from split_rig import SplitCluster  # noqa: E402


def shows_bug():
    if CONTROL:
        rule = f"tcp dport {PORT + 20}-{PORT + 59} tcp flags == syn limit rate over 100/second drop"
        subprocess.run(["nft", "-f", "-"], input="table ip t { chain c { type filter hook output priority 0;\n" + rule + "\n}\n}\n", text=True, check=True)
    cluster = SplitCluster(folder(), {"east": 10, "far": 10}, lanes=10).deploy()
    time.sleep(8)
    cluster.split(("east", "far"))
    time.sleep(4)
    cluster.heal()
    time.sleep(15)
    cluster.must("append", "--shard", 3, "hello")
    appended = time.monotonic()
    while time.monotonic() < appended + 25:
        if "hello" in cluster.run("--region", "far", "read", "--shard", 3).stdout:
            say(f"far has the entry {time.monotonic() - appended:.1f} s after it was appended")
            return time.monotonic() - appended > 5
        time.sleep(1)
    print(cluster.run("status").stdout.split("\nlag\n")[-1])
    return True


judge(shows_bug, 170)
