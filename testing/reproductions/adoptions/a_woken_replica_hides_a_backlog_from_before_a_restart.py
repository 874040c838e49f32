"""`status` must not exit with 0 while a region lags by over 5 s (BUG-3600). It needs libfaketime.

East runs four minutes fast. While east-3 is paused, it appends 12 MB, which its link to far carries in over a minute. Ten seconds later
east-3 wakes and catches up, and the other two are restarted with the right time.
The bug: east-3 counts those entries' age from its catching up, so `status --wait` exits with 0. With `--control`, it is never paused.
"""
import glob
import os
import signal
import sys
import time

from deployment_rig import Deployment
from script import main, say

CONTROL = bool({"control", "--control"} & set(sys.argv))


def case(folder):
    cluster = Deployment(folder, {"east": 3, "far": 1}, relayed=True).deploy()
    fast, paused = cluster.nodes("east")[:2], [] if CONTROL else ["east-3"]
    cluster.stop(*fast)
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    os.environ.update(LD_PRELOAD=library, FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME="+240")
    cluster.start(*fast)
    del os.environ["LD_PRELOAD"]
    cluster.must("status", "--wait", 30)
    cluster.limit_links(150_000)
    session = cluster.connect("east").session()
    cluster.send(signal.SIGSTOP, *paused)
    time.sleep(2)
    for _ in range(120):
        session.append(0, os.urandom(100_000))
    time.sleep(10)
    cluster.kill(*fast)
    cluster.start(*fast)
    cluster.send(signal.SIGCONT, *paused)
    code = cluster.show("status", "--wait", 12).returncode
    missing = 120 - sum(1 for _ in cluster.connect("far").session().read(0))
    say(f"far lacks {missing} entries, and status exits with {code}")
    assert missing, "the link was too fast"
    return [f"status is healthy while far has lacked {missing} entries for over 10 s"] * (code == 0)


main(case)
