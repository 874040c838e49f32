"""A group is deleted. Later than the region's retention of 12 s, a member joins from the end, which must create the group anew.

With `control` it joins at once.
"""
import time

from script import CONTROL, main
from split_rig import SplitCluster


def case(folder):
    cluster = SplitCluster(folder, {"east": 3}, "--retain-age", "12s").deploy()
    cluster.must("topic", "create", "orders", "--shards", 4)
    cluster.must("append", "--topic", "orders", "order 1")
    cluster.must("read", "--topic", "orders", "--group", "billing")
    cluster.must("group", "delete", "billing")
    time.sleep(0 if CONTROL else 18)
    cluster.show("group", "list")
    cluster.show("status")
    joined = cluster.show("read", "--topic", "orders", "--group", "billing", "--from", "end")
    return [f"the deleted group's next member was told: {joined.stderr.strip()}"] if joined.returncode else []


main(case)
