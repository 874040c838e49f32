"""`admin retire` stops a healthy region's appends and then cannot retire it, if any topic's retention was ever changed to an age.

No fault occurs, and both regions have every entry. The first run stops far, and fails: "far may have the only copy of some entries,
since orders cannot be read: the region has stopped". So does each later run. Only `--accept-loss` gets on.
An argument gives another retention than 30d. With `control`, it has that retention from the start.

Promise: OPERATIONS.md, "Retire a region": it "loses nothing", and "If it fails after that, far stays stopped, so run it again".
"""

import sys
import time

from dev_rig import DevCluster
from script import CONTROL, judge

RETAIN = next((it for it in sys.argv[1:] if it != "control"), "30d")


def shows_bug():
    cluster = DevCluster("--retain-age", "1d", regions="east,far", lanes=3).healthy()
    cluster.must("topic", "create", "orders", "--shards", 2, "--retain", RETAIN if CONTROL else "7d")
    if not CONTROL:
        cluster.must("topic", "set-retention", "orders", RETAIN)
    cluster.must("append", "--topic", "orders", input="".join(f"order {it}\n" for it in range(100)))
    time.sleep(3)
    cluster.healthy()
    if any(cluster.show("admin", "retire", "far", "--yes").returncode == 0 for _ in range(3)):
        return False
    cluster.show("append", "--topic", "orders", "--region", "far", "--timeout", "3s", "late")
    return True


judge(shows_bug, 170)
