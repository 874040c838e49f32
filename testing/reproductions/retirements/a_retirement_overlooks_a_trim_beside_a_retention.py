"""`admin retire` takes the only copy of entries that one survivor has trimmed and the other has let expire.

Far is the archive. Central keeps 5 s, and east trims `orders`. Each of retire's checks finds some survivor that passes it, but
not the same one. With `control`, central trims as east does, in place of its retention, and the command refuses.

Promise: PROMISES.md, "`admin retire` ... refuses if it may have the only copy of an entry".
"""

import time

from dev_rig import DevCluster
from script import CONTROL, judge, say, within


def shows_bug():
    cluster = DevCluster(regions="east,central,far", lanes=2).healthy()

    def left_in(region):
        return len(cluster.values("orders", "--region", region, "--from", "remains"))

    cluster.must("topic", "create", "orders", "--shards", 2)
    time.sleep(2)
    cluster.must("append", "--shard", 0, "an entry that nobody trims")
    cluster.must("append", "--shard", 1, "another")
    cluster.must("append", "--topic", "orders", input="".join(f"order {it}\n" for it in range(100)))
    assert within(20, lambda: left_in("far") == left_in("central") == 100)
    cluster.must("read", "--topic", "orders", "--bookmark", place := cluster.top / "place")
    cluster.must("trim", "--topic", "orders", "--before", place, "--region", "east")
    if CONTROL:
        cluster.must("trim", "--topic", "orders", "--before", place, "--region", "central")
    else:
        cluster.must("admin", "set", "--retain-age", "5s", "--region", "central", "--yes")
    assert within(40, lambda: left_in("central") == 0)
    time.sleep(2)
    assert (left_in("east"), left_in("far")) == (0, 100)
    if cluster.show("admin", "retire", "far", "--yes", "--timeout", "8s").returncode:
        return False
    say("far is retired with 100 orders. East has", left_in("east"), "and central", left_in("central"))
    return left_in("east") + left_in("central") == 0


judge(shows_bug, 150)
