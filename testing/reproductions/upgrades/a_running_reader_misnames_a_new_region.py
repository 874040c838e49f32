"""A client that connected before a region was added gives that region's entries the origin `region-1`, and a later client `south`.
So does the command, with the old cluster file.

With `control`, the first client connects after the region is in the cluster file.
"""
import json
import shutil

from deployment_rig import Deployment
from script import CONTROL, main, say, wait_until


def case(folder):
    cluster = Deployment(folder, {"east": 1}, ("--lanes", 2, "--shards", 4)).deploy()
    old, old_file = cluster.connect("east"), shutil.copy(cluster.file, cluster.file.with_name("before.toml"))
    old.session().append(0, "first")
    cluster.install("east-1", cluster.add_node("south"))
    cluster.stop("east-1")
    cluster.start(*cluster.nodes())
    assert wait_until(lambda: not cluster.run("admin", "found", "--region", "south", "--yes").returncode, 30)
    cluster.must("status", "--wait", 30)
    new, south = cluster.connect("east"), cluster.connect("south").session()
    south.append(1, "from south")
    new.session().follow(south.context)
    origins = [[it.origin for it in client.session().read(1)] for client in (new if CONTROL else old, new)]
    lines = cluster.must("read", "--cluster", cluster.file if CONTROL else old_file, "--region", "east", "--shard", 1, "--json")
    origins.append([json.loads(line)["origin"] for line in lines.splitlines()])
    say("the running client, a new one and the command get", origins)
    assert origins[1] == ["south"]
    return [f"one entry has the origins {origins}"] * any(it != ["south"] for it in origins)


main(case, seconds=100)
