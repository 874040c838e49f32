"""One node of four has a full disk and no lanes. `status` exits with 0, and goes on doing so while that node keeps a drain from ending.

With `control` its disk has room."""
import sys
import time

from deployment_rig import Deployment
from script import main, say, wait_until


def case(folder):
    cluster, faults = Deployment(folder, {"east": 4}).deploy(), []
    cluster.must("append", "--shard", 0, "x")
    if "control" not in sys.argv:
        cluster.config = '[storage]\nreserve_bytes = "1000TiB"\n'
    cluster.install("east-4")
    cluster.stop("east-4")
    cluster.start("east-4")
    time.sleep(5)
    status = cluster.status("--wait", 15)
    say(status["healthy"], status["problems"], status["warnings"])
    if status["healthy"] and status["nodes"][3]["disk_full"]:
        faults.append("`status` is healthy while east-4 is full")
    drain = cluster.spawn("admin", "drain", "east-1")
    if not wait_until(lambda: drain.poll() is not None, 30) and cluster.show("status").returncode == 0:
        faults.append("`status` is healthy while `admin drain east-1` hangs, and neither says why")
    return faults


main(case)
