"""`retire --accept-loss` must refuse a region that is known to run (BUG-3635).

The operator reaches only east. East has no direct link to far, but hears of it through central. Far is healthy.
With `control`, east has its link. With `restart`, no link is cut, but east restarts while the command waits.
With `backlog`, far has 12 MB still to send over slow links.
"""
import os
import subprocess
import sys
import time

import sennit
from deployment_rig import Deployment
from script import CONTROL, background, main, say


def case(folder):
    cluster = Deployment(folder, {"east": 3, "central": 1, "far": 1}, ("--lanes", 2, "--shards", 16), relayed=True).deploy()
    text, file = cluster.file.read_text(), cluster.home / "operator.toml"
    for node in "central-1", "far-1":
        text = text.replace(f":{cluster.ports[node]}", f":{cluster.ports[node] + 50}")
    file.write_text(text)
    is_restart = "restart" in sys.argv
    if is_restart:
        cluster.kill(*cluster.nodes("east"))
    elif not CONTROL:
        cluster.cut(("east", "far"))
        time.sleep(5)
    session, acknowledged, is_done = cluster.connect("far").session(), [], []

    def write():
        try:
            while not is_done:
                acknowledged.append(session.append(1, "x"))
                time.sleep(0.002)
        except sennit.SennitError as error:
            say("far:", error)

    if "backlog" in sys.argv:
        cluster.limit_links(1_000_000)
        acknowledged += [session.append(1, os.urandom(100_000)) for _ in range(120)]
    writer = background(write)
    command = cluster.command("admin", "retire", "far", "--accept-loss", "--yes", "--timeout", "5s", file=file)
    retire = subprocess.Popen(command, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    if is_restart:
        time.sleep(1)
        cluster.start(*cluster.nodes("east"))
    say(retire.communicate(timeout=40)[0])
    time.sleep(1)
    is_done.append(True)
    writer.join(10)
    cluster.limit_links(0)
    time.sleep(6)
    kept = len(list(cluster.connect("central").session().read(1)))
    say("far acknowledged", len(acknowledged), "and central has", kept)
    return ["the running region far was retired undrained"] * ("far is retired" in cluster.run("status").stdout)


main(case, seconds=70)
