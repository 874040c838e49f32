"""The bucket is moved with --copied, and the operator waits for `status` before deleting the old one.

What was uploaded between the copy and the order is not in the new bucket, and `status` says that it has everything.
"""
from bucket_cluster import *


def open_bug_an_incomplete_copy_of_a_bucket_is_called_healthy():
    cluster = Cluster("old", {"east": 3}, flags=["--lanes", 1], storage=SMALL_CACHE, tuning={"upload_after": "100ms"}).found()
    written = []
    # As many objects as a stream gains in an hour or two, with the default `upload_after`.
    for n in range(6000):
        if len(objects(cluster.bucket())) >= 500:
            break
        written += cluster.append(f"early{n}")
        time.sleep(0.03)
    cluster.backed_up()
    copy(cluster.bucket(), f"{TOP}/moved")
    written += cluster.append("meanwhile", 100)
    written += cluster.evict()

    if cluster.say("admin", "set", "--bucket", f"{TOP}/moved", "--copied").returncode:
        return False
    time.sleep(3)
    is_healthy = until(cluster.is_backed_up, 10)
    log("healthy, with no upload lag:", is_healthy, cluster.status()["problems"])
    if not is_healthy:
        return False
    shutil.rmtree(cluster.bucket())
    names, error = cluster.read()
    log(f"without the old bucket, the region gives {len(names)} of {len(written)} entries", error or "")
    return names != written
