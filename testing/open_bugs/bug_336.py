"""The bucket loses one old object that nothing can repair. From then on no later entry can be restored, on any shard.

No command accepts the loss: not a trim of the shard, `mark-bucket`, `overrule`, or a move to another bucket.
"""
from bucket_cluster import *


def open_bug_one_lost_object_ends_all_backups():
    cluster = Cluster("old", {"east": 3}, flags=["--lanes", 2], storage=SMALL_CACHE, tuning={"upload_after": "1s"}).found()
    cluster.append("old", 10)
    cluster.backed_up()
    oldest = objects(cluster.bucket())[0]
    cluster.evict()
    os.remove(oldest)
    cluster.kill()
    cluster.start()
    need(until(lambda: any("has lost" in it for it in cluster.status()["problems"]), 70), "the loss was not found")

    cluster.read("--from", "end", "--bookmark", f"{TOP}/bookmark")
    cluster.say("trim", "--shard", 0, "--before", f"{TOP}/bookmark")
    cluster.say("admin", "mark-bucket", "--yes")
    cluster.say("admin", "overrule", 0, "--yes")
    cluster.say("admin", "set", "--bucket", folder("another"))
    later = cluster.append("later", 100, shard=1)
    is_healthy = until(cluster.is_backed_up, 20)
    log("healthy:", is_healthy, cluster.status()["problems"])
    cluster.kill()
    new = Cluster("new", {"east": 1}, port=10, restore_from=cluster.bucket(), flags=["--accept-loss"])
    names = new.start().healthy().read(shard=1)[0] if new.made.returncode == 0 else []
    log(f"the restore has {len(names)} of the {len(later)} entries that were appended after the loss, to another lane")
    return names != later
