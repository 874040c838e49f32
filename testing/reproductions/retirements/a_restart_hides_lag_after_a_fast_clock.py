"""`status` must not exit with 0 while a region lags by over 5 s. It needs libfaketime.

East runs four minutes fast, and appends 12 MB, which its link to far carries in a minute. It is then restarted with the right time.
The bug: `status --wait` exits with 0, though far has lacked those entries for 10 s. With `control`, the clock is never wrong.
"""
import glob
import os
import time

from deployment_rig import Deployment
from script import CONTROL, main, say


def case(folder):
    cluster = Deployment(folder, {"east": 3, "far": 1}, relayed=True).deploy()
    east = cluster.nodes("east")
    cluster.stop(*east)
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    os.environ.update(LD_PRELOAD=library, FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME="+0" if CONTROL else "+240")
    cluster.start(*east)
    del os.environ["LD_PRELOAD"]
    cluster.must("status", "--wait", 30)
    cluster.limit_links(150_000)
    session = cluster.connect("east").session()
    for _ in range(120):
        session.append(0, os.urandom(100_000))
    time.sleep(10)
    cluster.stop(*east)
    cluster.start(*east)
    code = cluster.run("status", "--wait", 12).returncode
    missing = 120 - sum(1 for _ in cluster.connect("far").session().read(0))
    say(f"far lacks {missing} entries, and status exits with {code}")
    assert missing, "the link was too fast"
    return [f"status is healthy while far has lacked {missing} entries for over 10 s"] * (code == 0)


main(case)
