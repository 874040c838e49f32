"""`admin retire` still takes a topic's only copy, and says that every other region has all of its entries.

Both regions keep 10 GiB, of which a few KB are used. `orders` has 10 s, and in a split far changes that to `default`. East deletes
its 100 orders meanwhile, so only far has them, and would keep them for years. With `control` the regions keep a day, and it is refused.
With `age`, a topic's entries are over a minute old, and east chooses 3 s while far chooses a minute, which "counts from the change".

Promise: PROMISES.md, "`admin retire` ... refuses if it may have the only copy of an entry", and 10.
"""

import sys
import time

from dev_rig import DevCluster
from script import CONTROL, judge, say, within

BYTES = "age" not in sys.argv


def shows_bug():
    flags = ("--retain-age", "none", "--retain-bytes", "10GiB") if BYTES and not CONTROL else ("--retain-age", "1d")
    cluster = DevCluster(*flags, regions="east,far", lanes=3).healthy()

    def left_in(region):
        return len(cluster.values("orders", "--region", region, "--from", "remains"))

    def retain(region, age):
        return cluster.show("topic", "set-retention", "orders", age, "--region", region, "--timeout", "2s").returncode == 0

    cluster.must("topic", "create", "orders", "--shards", 2, "--retain", "10s" if BYTES else "forever")
    cluster.must("append", "--topic", "orders", input="".join(f"order {it}\n" for it in range(100)))
    time.sleep(3 if BYTES or CONTROL else 60)
    assert left_in("far") == 100
    cluster.fault("split", "east", "far")
    chosen = "default" if BYTES else "60s"
    retain("far", chosen)
    if not BYTES:
        retain("east", "3s")
    assert within(30, lambda: left_in("east") == 0), "east's retention did not take the entries"
    cluster.fault("heal")
    assert within(20, lambda: retain("far", chosen))
    cluster.healthy()
    assert left_in("far") == 100
    if cluster.show("admin", "retire", "far", "--yes").returncode:
        return False
    say("far is retired, and east has", left_in("east"), "of the 100 orders that it kept")
    return left_in("east") < 100


judge(shows_bug, 170)
