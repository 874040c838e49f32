"""Two regions that are retired at once each count on the other to keep what the last one has trimmed.

East has trimmed `orders`, which central and far keep. Both commands say that every other region has all of their entries.
With `control` they run one after the other, and the second is refused.

Promise: PROMISES.md, "`admin retire` ... refuses if it may have the only copy of an entry".
"""

import time

from dev_rig import DevCluster
from script import CONTROL, judge, say, within


def shows_bug():
    cluster = DevCluster(regions="east,central,far", lanes=2).healthy()

    def left_in(region):
        return len(cluster.values("orders", "--region", region, "--from", "remains"))

    cluster.must("topic", "create", "orders", "--shards", 2, "--retain", "forever")
    time.sleep(2)
    cluster.must("append", "--topic", "orders", input="".join(f"order {it}\n" for it in range(100)))
    assert within(20, lambda: left_in("far") == left_in("central") == 100)
    cluster.must("read", "--topic", "orders", "--bookmark", place := cluster.top / "place")
    cluster.must("trim", "--topic", "orders", "--before", place, "--region", "east")
    commands = []
    for region in ("central", "far"):
        commands.append(cluster.spawn("admin", "retire", region, "--yes", "--timeout", "8s"))
        if CONTROL:
            commands[-1].wait()
    for command in commands:
        say(command.communicate()[0].strip())
    say("east has", left_in("east"), "of the 100 orders")
    return not any(it.returncode for it in commands)


judge(shows_bug, 150)
