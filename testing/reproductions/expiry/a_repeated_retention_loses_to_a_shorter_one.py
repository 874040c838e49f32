"""In a split, far sets a topic's retention to 20s, and then east sets it to `forever`. The longest must win, and no entry may go.

The topic was created with `forever`. With `control` it was created with 30d, so that east's choice differs from what it had.
"""
import time

from script import CONTROL, main, say, wait_until
from split_rig import SplitCluster


def case(folder):
    cluster = SplitCluster(folder, {"east": 3, "far": 3}).deploy()
    cluster.must("--region", "east", "topic", "create", "ledger", "--shards", 4, "--retain", "30d" if CONTROL else "forever")
    cluster.must("--region", "east", "append", "--topic", "ledger", input="".join(f"deposit {n}\n" for n in range(100)))
    def left(region):
        return len(cluster.run("--region", region, "read", "--topic", "ledger", "--from", "oldest").stdout.splitlines())
    assert wait_until(lambda: left("far") == 100, 30)

    cluster.split(("east", "far"))
    split_at = time.monotonic()
    assert cluster.show("--region", "far", "topic", "set-retention", "ledger", "20s").returncode == 0
    repeated = cluster.show("--region", "east", "topic", "set-retention", "ledger", "forever")
    if repeated.returncode and "is changed here" not in repeated.stderr:
        return []
    cluster.heal()
    cluster.must("status", "--wait", 60)
    assert time.monotonic() - split_at < 15, "far heard too late to keep its entries"
    time.sleep(30)

    faults = []
    for region in cluster.regions:
        retain = cluster.connect(region).describe_topic("ledger").retain
        count = len(cluster.must("--region", region, "read", "--topic", "ledger", "--from", "oldest").splitlines())
        say(region, "has the retention", retain, "and", count, "of 100 entries")
        if (retain, count) != ("forever", 100):
            faults.append(f"{region} ended with {retain}, and has {count} of 100 entries")
    return faults


main(case)
