"""The recipe of OPERATIONS.md, "A restored region", must save every entry that only that region has, before it is retired.

It runs the recipe's own lines, from $OPERATIONS or else docs/OPERATIONS.md. South is restored from old disks in a split, and
acknowledges one append to a topic. With `control`, that append is to a numbered shard.
"""
import os
import shutil
import subprocess
import time
from pathlib import Path

from deployment_rig import Deployment
from script import CONTROL, main, say, wait_until


def case(folder):
    page = Path(os.environ.get("OPERATIONS", "docs/OPERATIONS.md")).read_text()
    recipe = page.split("## A restored region")[1].split("```sh\n")[1].split("for node in")[0]
    cluster = Deployment(folder, {"east": 3, "south": 3}, ["--lanes", 4], relayed=True).deploy()
    cluster.must("topic", "create", "orders", "--shards", 4, "--region", "south")
    time.sleep(2)
    south = cluster.nodes("south")
    cluster.kill(*south)
    for node in south:
        shutil.copytree(cluster.data(node), folder / f"old-{node}")
    cluster.start(*south)
    cluster.must("append", "--region", "south", "--shard", 1, "shipped")
    assert wait_until(lambda: "shipped" in cluster.run("read", "--region", "east", "--shard", 1).stdout, 30)

    cluster.kill(*south)
    cluster.cut(("south", "*"))
    for node in south:
        shutil.rmtree(cluster.data(node))
        os.rename(folder / f"old-{node}", cluster.data(node))
    cluster.start(*south)
    cluster.must("append", "--region", "south", *(["--shard", 1] if CONTROL else ["--topic", "orders"]), "only here")
    cluster.cut()
    time.sleep(6)

    (folder / "bin").mkdir()
    (folder / "bin" / "sennit").symlink_to(os.path.abspath(cluster.program))
    settings = {"PATH": f"{folder / 'bin'}:{os.environ['PATH']}", "SENNIT_CLUSTER": str(cluster.file), "SENNIT_TOKEN": cluster.token}
    done = subprocess.run(["bash", "-c", recipe], cwd=folder, env={**os.environ, **settings}, capture_output=True, text=True)
    assert "the region has stopped" in done.stderr, done.stderr
    saved = (folder / "only-in-south.jsonl").read_text()
    say("saved:", saved)
    return ["the recipe did not save an acknowledged entry, and its next step destroys it"] * ("only here" not in saved)


main(case)
