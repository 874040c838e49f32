"""The bucket goes back to an earlier moment, as when a file server fails over to a replica that lags.

`status` stays healthy with no upload lag, and a restore then reports success without the later entries.
"""
from bucket_cluster import *


def open_bug_a_rolled_back_bucket_is_called_healthy():
    cluster = Cluster("old", {"east": 3}, flags=["--lanes", 1], tuning={"upload_after": "100ms"}).found()
    written = []
    for n in range(6000):
        if len(objects(cluster.bucket())) >= 500:
            break
        written += cluster.append(f"early{n}")
        time.sleep(0.03)
    cluster.backed_up()
    copy(cluster.bucket(), f"{TOP}/replica")
    written += cluster.append("late", 100)
    cluster.backed_up()
    time.sleep(1)

    log("the bucket is rolled back")
    os.rename(cluster.bucket(), f"{TOP}/gone")
    os.rename(f"{TOP}/replica", cluster.bucket())
    # Every node looks for the marker twice in this time.
    time.sleep(12)
    is_healthy = cluster.is_backed_up()
    log("healthy, with no upload lag:", is_healthy)
    cluster.kill()
    new = Cluster("new", {"east": 1}, port=10, restore_from=cluster.bucket())
    names = new.start().healthy().read()[0] if new.made.returncode == 0 else []
    log(f"the restored cluster has {len(names)} of {len(written)} entries")
    return is_healthy and names != written
