"""A region loses every disk. Its operator runs `admin found`, sees that the log is empty, and turns to `restore`.

The bucket now has two lives of east. `restore` takes the empty one, even with `--source east`, and does not name the other.
"""
from bucket_cluster import *


def open_bug_a_restore_takes_the_wrong_life():
    cluster = Cluster("old", {"east": 3}, flags=["--lanes", 1], tuning={"upload_after": "1s"}).found()
    written = cluster.append("entry", 1000)
    cluster.backed_up()
    [first_life] = os.listdir(cluster.bucket())
    cluster.kill()
    for node in cluster.nodes:
        empty(cluster.data(node))
    cluster.start()
    time.sleep(2)
    if cluster.say("admin", "found").returncode:
        return False
    cluster.append("probe")
    cluster.backed_up()
    cluster.kill()

    new = Cluster("new", {"east": 1}, port=10, restore_from=cluster.bucket(), flags=["--source", "east"])
    if first_life in new.made.stdout + new.made.stderr:
        return False
    names = new.start().healthy().read()[0]
    log(f"the restored cluster has {len(set(names) & set(written))} of {len(written)} entries")
    return not set(written) <= set(names)
