"""The link between east-1 and east-2 is cut, and the operator drains east-2, to be rid of it.

The bug: its lanes move, but `admin drain` does not end until the link heals. With `control`, nothing is cut.
"""
import os
import subprocess
import time

from cut_rig import CutCluster
from plain_rig import run


def scenario(is_control):
    cluster = CutCluster({"east": 5}, 6, lambda a, b: {a, b} == {"east-1", "east-2"})
    session, node = cluster.connect("east").session(), os.environ.get("DRAIN", "east-2")
    for _ in range(100):
        session.append(list(range(6)), b"x" * 1000)
    if not is_control:
        cluster.cut(["east-1"], ["east-2"])
    time.sleep(5)
    began = time.monotonic()
    try:
        done = cluster.run("admin", "drain", node, timeout=int(os.environ.get("WAIT", "40")))
        print(f"after {time.monotonic() - began:.1f} s:", done.stderr)
        return done.returncode
    except subprocess.TimeoutExpired as error:
        status = cluster.status()
        print(error.stderr[-120:], status["problems"], status["regions"], [it["needed_ranges"] for it in status["nodes"]])
    cluster.heal()
    began = time.monotonic()
    cluster.must("admin", "drain", node)
    print(f"it ended {time.monotonic() - began:.1f} s after the heal")
    return True


run(scenario, seconds=285)
