"""Age is counted only while the region runs. With a retention of 40 s, entries that are 8 s old must outlast a stop of 45 s.

Every node is paused, as when their machines are frozen. With `two`, only two of the three are. With `control` all are killed instead.
"""
import signal
import sys
import time

from script import CONTROL, main, say
from split_rig import SplitCluster


def case(folder):

    cluster = SplitCluster(folder, {"east": 3}, "--retain-age", "40s").deploy()
    client = cluster.connect("east")
    orders, session = client.create_topic("orders", 4), client.session()
    member = session.join_group("billing", orders)  # noqa: F841
    cluster.must("append", "--topic", "orders", input="".join(f"order {n}\n" for n in range(100)))
    time.sleep(8)
    nodes = cluster.nodes()
    if "two" in sys.argv:
        nodes.remove(sys.argv[-1])
    cluster.kill(*nodes) if CONTROL else cluster.send(signal.SIGSTOP, *nodes)
    time.sleep(45)
    cluster.start(*nodes) if CONTROL else cluster.send(signal.SIGCONT, *nodes)
    resumed = time.monotonic()
    cluster.must("status", "--wait", 20)
    time.sleep(3)
    count = len(cluster.must("read", "--topic", "orders", "--from", "oldest").splitlines())
    ran = 8 + time.monotonic() - resumed
    say(count, f"of 100 entries are left after the region has run for {ran:.0f} s")
    assert ran < 38
    cluster.show("group", "describe", "billing")
    return [f"{100 - count} of 100 entries were deleted after the region had run for {ran:.0f} s of their 40"] if count < 100 else []


main(case)
