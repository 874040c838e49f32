"""A region of one node must acknowledge nothing while `min_replicas` has its default of 2 (BUG-4120).

With `control`, the operator has accepted one copy, and the append must succeed.
"""
import subprocess
from pathlib import Path

from node_rig import NodeCluster
from script import CONTROL, PORT, children, main, say, wait_until


def case(folder: Path) -> list[str]:
    cluster = NodeCluster(folder / "prod", {"east-1": PORT})
    cluster.init()
    if CONTROL:
        cluster.start("east-1")
    else:
        # The rig's own start would accept one copy.
        with cluster.log("east-1").open("wb") as log:
            command = [cluster.program, "node", "--config", str(cluster.node_folder("east-1") / "node.toml")]
            children.append(subprocess.Popen(command, stdout=log, stderr=log))
    cluster.run("admin", "found", "--timeout", "10s")
    is_acknowledged = cluster.run("append", "--shard", 3, "--timeout", "5s", "pay ann 100").returncode == 0
    say("the append is acknowledged:", is_acknowledged)
    if CONTROL:
        assert is_acknowledged, "the append failed"
        return []
    if is_acknowledged:
        return ["an append was acknowledged on one disk"]
    assert wait_until(lambda: "min_replicas" in cluster.log("east-1").read_text(), 5), "the append failed for another reason"
    return []


main(case)
