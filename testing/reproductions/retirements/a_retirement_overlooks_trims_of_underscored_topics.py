"""`admin retire` takes the only copy of a user's topic whose name begins with an underscore, such as Kafka's `_schemas`.

East trims `_audit`, and far is its archive. With `control` the topic is `audit`, and the command refuses.

Promise: PROMISES.md, "`admin retire` ... refuses if it may have the only copy of an entry".
"""

import time

from dev_rig import DevCluster
from script import CONTROL, judge, say, within

TOPIC = "audit" if CONTROL else "_audit"


def shows_bug():
    cluster = DevCluster(regions="east,far", lanes=2).healthy()

    def left_in(region):
        return len(cluster.values(TOPIC, "--region", region, "--from", "remains"))

    cluster.must("topic", "create", TOPIC, "--shards", 2, "--retain", "forever")
    time.sleep(2)
    cluster.must("append", "--topic", TOPIC, input="".join(f"event {it}\n" for it in range(100)))
    assert within(20, lambda: left_in("far") == 100)
    cluster.must("read", "--topic", TOPIC, "--bookmark", place := cluster.top / "place")
    cluster.must("trim", "--topic", TOPIC, "--before", place, "--region", "east")
    assert (left_in("east"), left_in("far")) == (0, 100)
    if cluster.show("admin", "retire", "far", "--yes", "--timeout", "5s").returncode:
        return False
    say("far is retired, and east has", left_in("east"), "of the 100 entries that it kept")
    return left_in("east") < 100


judge(shows_bug, 150)
