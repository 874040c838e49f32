"""A region is added by the recipe, and later dies. With the cluster file from before, `status` exits with 0 and says
nothing, though every node that it asked cannot reach that region. With `control`, it is given the new file."""
import shutil
import time

from deployment_rig import Deployment
from script import CONTROL, main


def case(folder):
    cluster = Deployment(folder, {"east": 3}).deploy()
    before = shutil.copy(cluster.file, cluster.home / "before.toml")
    south = [cluster.add_node("south") for _ in range(3)]
    cluster.install(*south)
    cluster.start(*south)
    cluster.roll(cluster.nodes("east"), file=before)
    cluster.must("admin", "found", "--region", "south")
    cluster.must("status", "--wait", 60)
    cluster.kill(*south)
    cluster.must("append", "--region", "east", "--shard", 0, "only in east")
    time.sleep(12)
    done = cluster.show("status", file=None if CONTROL else before)
    return ["`status` exits with 0, while south has been dead for 12 s and lacks an entry"] if done.returncode == 0 else []


main(case)
