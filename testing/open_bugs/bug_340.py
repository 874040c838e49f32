"""`admin set --bucket` succeeds while the new bucket is down. It comes back 15 s later, and the uploads should begin."""
from bucket_cluster import *


def open_bug_uploads_never_start_after_a_new_bucket_was_down():
    cluster = Cluster("old", {"east": 3}, flags=["--lanes", 1], tuning={"upload_after": "1s"}).found()
    cluster.append("entry", 100)
    cluster.backed_up()
    if cluster.say("admin", "set", "--bucket", f"{TOP}/new-bucket").returncode:
        return False
    time.sleep(15)
    folder("new-bucket")
    has_resumed = until(cluster.is_backed_up, 30)
    log("backed up within 30 s of the bucket's return:", has_resumed, cluster.status()["problems"][:1])
    return not has_resumed
