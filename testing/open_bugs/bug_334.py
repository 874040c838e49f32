"""Promise 15, after a restore. Each region saves a snapshot that lacks the other's last entry, and east trims behind its own.

A restore from east's bucket gives east's trim to far too, but far still takes its own snapshot for the newest.
"""
from bucket_cluster import *


def restores_state(cluster, region):
    bookmark = f"{cluster.dir}/{region}.bookmark"
    need(cluster.run("snapshot", "load", "sum", "--bookmark", bookmark, "--region", region).returncode == 0, "cannot load")
    error = cluster.read("--bookmark", bookmark, region=region)[1]
    log(f"{region} reads on from its newest snapshot:", error or "yes")
    return error is None


def open_bug_a_snapshot_is_unusable_after_a_restore():
    cluster = Cluster("old", {"east": 3, "far": 3}, flags=["--lanes", 1], tuning={"upload_after": "1s"}).found()

    def save(region):
        cluster.append(region, 5, region=region)
        cluster.read("--bookmark", f"{TOP}/{region}", region=region)
        saved = cluster.run("snapshot", "save", "sum", "--bookmark", f"{TOP}/{region}", "--region", region, input=region)
        need(saved.returncode == 0, saved.stderr)

    # Each region is down while the other writes, which is as good as a split.
    east, far = cluster.nodes[:3], cluster.nodes[3:]
    cluster.kill(*far)
    save("east")
    need(cluster.say("snapshot", "trim", "sum", "--shard", 0, "--region", "east").returncode == 0, "cannot trim")
    cluster.kill(*east)
    cluster.start(*far)
    time.sleep(4)
    save("far")
    cluster.start(*east).backed_up()
    time.sleep(2)
    cluster.backed_up()
    need(restores_state(cluster, "east") and restores_state(cluster, "far"), "both should work before the restore")
    cluster.kill()

    new = Cluster("new", {"east": 1, "far": 1}, port=10, restore_from=cluster.bucket("east")).start().healthy()
    return not (restores_state(new, "east") and restores_state(new, "far"))
