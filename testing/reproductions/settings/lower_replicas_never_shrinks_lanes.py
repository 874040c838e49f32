"""A region of five nodes goes from `replicas = 5` to 3 by a rolling restart, and two nodes are then drained.
Lanes keep more than three members, so a drain hangs or is refused though three nodes are left.
With `control`, the region has had `replicas = 3` from the start."""
import subprocess

from deployment_rig import Deployment
from script import CONTROL, main, wait_until


def case(folder):
    cluster = Deployment(folder, {"east": 5}, config=f"[tuning]\nreplicas = {3 if CONTROL else 5}\n").deploy()
    cluster.must("append", "--shard", 0, "hello")
    cluster.config = "[tuning]\nreplicas = 3\n"
    # Followers first and the controller's leader last, as is usual.
    left = cluster.nodes()
    while left:
        leader = cluster.status()["regions"][0]["leader"]
        left.sort(key=lambda node: node == leader)
        cluster.roll([left.pop(0)])
    cluster.must("status", "--wait", 60)
    def sizes():
        return [len(lane["replicas"]) for lane in cluster.status()["lanes"]]
    faults = [] if wait_until(lambda: max(sizes()) == 3, 30) else [f"30 s after the change to 3 replicas, lanes have {sizes()}"]
    for node in ["east-5", "east-4"]:
        try:
            done = cluster.show("admin", "drain", node, timeout=60)
        except subprocess.TimeoutExpired:
            return faults + [f"the drain of {node} has not ended after 60 s, and lanes have {sizes()}"]
        if done.returncode != 0:
            return faults + [f"{node} cannot be drained, though three nodes would be left: {done.stderr.strip()}"]
        cluster.stop(node)
        cluster.must("admin", "forget", node, "--yes")
        cluster.must("status", "--wait", 60)
    return faults


main(case)
