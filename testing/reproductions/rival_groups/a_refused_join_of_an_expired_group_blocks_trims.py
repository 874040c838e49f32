"""A refused join must not block trims of the topic that it named (BUG-3815).

The group `billing` reads `orders`, and its places expire. Somebody joins it with the topic `ledger` by mistake, and is refused.
A trim behind a snapshot of `ledger` must still work. With --control the refused join names `orders`.
"""
import sys
import time

from deployment_rig import Deployment
from script import main


def case(folder):
    cluster = Deployment(folder, {"east": 3}, ("--lanes", 2, "--shards", 16, "--retain-age", "11s")).deploy()
    bookmark = ("--bookmark", folder / "bookmark")
    for topic in "orders", "ledger":
        cluster.must("topic", "create", topic, "--shards", 1)
    cluster.must("read", "--topic", "orders", "--group", "billing")
    time.sleep(15)
    named = "orders" if {"control", "--control"} & set(sys.argv) else "ledger"
    assert cluster.show("read", "--topic", named, "--group", "billing").returncode, "the join was not refused"
    cluster.must("append", "--topic", "ledger", "entry")
    cluster.must("snapshot", "save", "totals", *bookmark, input=cluster.must("read", "--topic", "ledger", *bookmark))
    trim = cluster.show("snapshot", "trim", "totals", "--topic", "ledger")
    return [f"the trim failed: {trim.stderr.strip()}"] if trim.returncode else []


main(case)
