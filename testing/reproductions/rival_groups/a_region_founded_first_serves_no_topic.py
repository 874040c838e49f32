"""The first region to be founded can be used before the others are built (journal/bug-3112, and release 0.5.0).

The cluster file lists east and far. Only far has been built. With `control`, only east has.
"""
from rig import CONTROL, Cluster, main


def case(folder):
    cluster = Cluster(folder, {"east": 3, "far": 3}, ("--lanes", 2, "--shards", 16))
    region = "east" if CONTROL else "far"
    cluster.install(*cluster.nodes())
    cluster.start(*cluster.nodes(region))
    assert cluster.show("admin", "found", "--region", region, "--timeout", "8s", "--yes").returncode == 0
    cluster.must("append", "--region", region, "--shard", 0, "hello")
    created = cluster.show("topic", "create", "orders", "--shards", 1, "--region", region, "--timeout", "10s")
    cluster.start(*set(cluster.nodes()) - set(cluster.nodes(region)))
    cluster.must("admin", "found")
    cluster.must("status", "--wait", 40)
    return [f"{region} serves no topic until a region that was never founded is built"] * bool(created.returncode)


main(case)
