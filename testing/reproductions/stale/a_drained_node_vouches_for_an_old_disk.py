"""An old disk still serves trimmed entries after a power cut, if a node that was drained and stopped earlier starts too.

`control` leaves the drained node off."""
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from plain_rig import PlainCluster, run


def scenario(is_control):
    cluster = PlainCluster({"east": 4}, 4)
    session = cluster.connect().session()
    for shard in range(4):
        session.append(shard, "finished")
    cluster.must("admin", "drain", "east-4")
    time.sleep(2)
    cluster.kill("east-4")
    for shard in range(4):
        session.append(shard, "finished")
    cluster.kill("east-1")
    shutil.copytree(cluster.data("east-1"), f"{cluster.home}/old")
    cluster.start("east-1")
    time.sleep(4)
    for shard in range(4):
        reader = session.read(shard)
        list(reader)
        session.trim(shard, reader.bookmark)
        session.append(shard, "new")
    time.sleep(3)
    cluster.kill(*cluster.names)
    shutil.rmtree(cluster.data("east-1"))
    shutil.copytree(f"{cluster.home}/old", cluster.data("east-1"))
    cluster.start("east-1", *([] if is_control else ["east-4"]))
    time.sleep(2)

    def oldest(shard):
        return cluster.run("read", "--shard", shard, "--from", "oldest", "--limit", 1, "--timeout", "2s").stdout.strip().split("\t")[-1]

    seen = list(ThreadPoolExecutor(4).map(oldest, range(4)))
    print("each shard's oldest entry is", seen)
    return "finished" in seen


run(scenario)
