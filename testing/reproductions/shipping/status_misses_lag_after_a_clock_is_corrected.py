"""`status` must not exit with 0 while a region lags by over 5 s. It needs libfaketime.

East's clocks are four minutes fast for a moment, and are then put right. East appends 12 MB, which its link to far carries in a minute.
The bug: `status` is healthy, with a lag of 0, while far has lacked those entries for 20 s. With `control`, the clocks are never wrong.
With `one-node`, only the head of the lane has the wrong clock.
"""
import glob
import os
import sys
import time

from deployment_rig import Deployment
from script import CONTROL, main, say


def case(folder):
    cluster = Deployment(folder, {"east": 3, "far": 3}, relayed=True)
    cluster.install(*cluster.nodes())

    def set_clocks(nodes, offset):
        for node in nodes:
            (folder / "clock").write_text(offset)
            (folder / "clock").replace(folder / f"{node}.clock")

    set_clocks(cluster.nodes(), "+0")
    for node in cluster.nodes():
        os.environ.update(LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], FAKETIME_DONT_FAKE_MONOTONIC="1",
                          FAKETIME_CACHE_DURATION="1", FAKETIME_TIMESTAMP_FILE=str(folder / f"{node}.clock"))
        cluster.start(node)
    del os.environ["LD_PRELOAD"]
    cluster.must("admin", "found")
    cluster.must("status", "--wait", 60)
    session, far = cluster.connect("east").session(), cluster.connect("far")
    head = next(it["head"] for it in cluster.status()["lanes"] if it["region"] == "east" and 0 in it["shards"])
    wrong = [] if CONTROL else [head] if "one-node" in sys.argv else cluster.nodes("east")
    for offset in "+240", "+0":
        set_clocks(wrong, offset)
        time.sleep(2.5)
        session.append(0, offset)
    cluster.limit_links(200_000)
    for _ in range(120):
        session.append(0, os.urandom(100_000))
    time.sleep(20)
    code, status = cluster.run("status").returncode, cluster.status()
    missing = 122 - sum(1 for _ in far.session().read(0))
    say(f"20 s later far lacks {missing} entries, and status exits with {code}:", status["problems"], status.get("lags", status.get("lag")))
    assert missing, "the link was too fast"
    return [f"status is healthy while far has lacked {missing} entries for 20 s"] * (code == 0)


main(case)
