"""A node with an old disk that starts first after a power cut serves trimmed entries, and a deleted topic's.

`control` leaves it its own disk."""
import os
import shutil
import time

import sennit
from plain_rig import PlainCluster, run


def scenario(is_control):
    cluster = PlainCluster({"east": 3}, 4)
    client = cluster.connect()
    session, topic = client.session(), client.create_topic("gone", 1)
    session.append(topic, "deleted")
    for n in range(5):
        session.append(1, f"finished job {n}")
    time.sleep(2)
    cluster.kill("east-1")
    shutil.copytree(cluster.data("east-1"), f"{cluster.home}/old")
    cluster.start("east-1")
    cluster.healthy()
    reader = session.read(1)
    list(reader)
    session.trim(1, reader.bookmark)
    client.delete_topic("gone")
    for n in range(5):
        session.append(1, f"new job {n}")
    time.sleep(6)
    cluster.kill(*cluster.names)
    if not is_control:
        shutil.rmtree(cluster.data("east-1"))
        os.rename(f"{cluster.home}/old", cluster.data("east-1"))
    cluster.start("east-1")
    time.sleep(2)
    done = cluster.run("read", "--shard", 1, "--from", "oldest", "--limit", 3, "--timeout", "3s")
    try:
        deleted = [entry.data for entry in cluster.connect(timeout=3).session().read(topic, follow=True).batch(3)]
    except (sennit.SennitError, TimeoutError):
        deleted = []
    print(f"the read from the oldest exits with {done.returncode}:\n{done.stdout}{done.stderr}the deleted topic gives {deleted}")
    return "finished" in done.stdout or deleted


run(scenario)
