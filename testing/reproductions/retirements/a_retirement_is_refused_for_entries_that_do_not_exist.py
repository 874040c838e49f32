"""`admin retire` says that a region keeps older entries than any other, though both regions have every entry.

The only topic is kept for ever, and east has a shorter `retain_age` than far, which has therefore taken nothing.
With `control`, both have that age.

Promise: OPERATIONS.md, "Retire a region", which refuses if "far keeps older entries than any other region".
Cause: `kept_only_by` (retirement/kept.rs) compares the cutoff of `default` shards with a tip that counts every topic's entries.
"""

import time

from dev_rig import DevCluster
from script import CONTROL, judge


def shows_bug():
    cluster = DevCluster(regions="east,far", lanes=2).healthy()
    cluster.must("topic", "create", "orders", "--shards", 2, "--retain", "forever")
    cluster.must("admin", "set", "--retain-age", "3s", "--yes", *([] if CONTROL else ["--region", "east"]))
    cluster.must("append", "--topic", "orders", input="a\nb\nc\n")
    time.sleep(8)
    assert all(len(cluster.values("orders", "--region", it)) == 3 for it in ("east", "far"))
    return cluster.show("admin", "retire", "far", "--yes", "--timeout", "4s").returncode


judge(shows_bug)
