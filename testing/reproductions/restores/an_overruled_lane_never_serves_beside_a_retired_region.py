"""In a cluster with a retired region, an overruled lane never serves again.

East and far append to every lane, and far is retired by the recipe. The three disks of east's lane 0 are then lost, and the lane is
overruled. It must go on: take an append, and give it to a reader. With `--control` far appends nothing before it is retired.
With `short`, far appends only 6 entries and not 300.
"""
import shutil
import sys
import time

from loss_rig import CONTROL, Cluster, attempt
from script import main, say


def case(folder):
    cluster = Cluster(folder, "cluster", {"east": 7, "far": 1}).found(lanes=6)
    sessions = [cluster.connect(region).session() for region in ["east"] + ["far"] * (not CONTROL)]
    for number in range(6 if "short" in sys.argv else 300):
        for session in sessions:
            session.append(number % 6, str(number))
        time.sleep(0.03)
    cluster.must("admin", "retire", "far", "--yes")
    cluster.kill("far-1")
    cluster.must("status", "--wait", 30)
    nodes = cluster.replicas(0)
    cluster.kill(*nodes)
    for node in nodes:
        shutil.rmtree(cluster.data(node))
    cluster.start(*nodes)
    cluster.overrule(0)
    if cluster.run("status", "--wait", 40).returncode:
        say(cluster.status()["problems"])
        cluster.show("admin", "accept-loss", "--region", "east", "--yes", "--timeout", "5s")
        cluster.show("admin", "overrule", 0, "--region", "east", "--yes", "--timeout", "5s")
        cluster.kill(*cluster.nodes("east"))
        cluster.start(*cluster.nodes("east"))
        cluster.run("status", "--wait", 20)
        say("after a restart:", cluster.status()["problems"])
    session = cluster.connect(timeout=8).session()
    calls = {"an append": lambda: session.append(0, "new"), "a read": lambda: list(session.read(0, last=1))}
    return [f"{name} fails" for name, call in calls.items() if isinstance(attempt(name, call), Exception)]


main(case, seconds=285)
