"""Three commands that exit with 0, and have not done what they say."""
from bucket_cluster import *


def open_bug_commands_claim_success():
    cluster = Cluster("old", {"east": 3, "far": 3}, flags=["--lanes", 1, "--retain-age", "1h"], tuning={"upload_after": "1s"}).found()
    cluster.append("entry", 10)
    cluster.backed_up()
    shown = []

    log("1. `admin set` for every region, with a cluster file from before far was added")
    text = open(f"{cluster.dir}/cluster.toml").read()
    open(f"{cluster.dir}/before.toml", "w").write(text[: text.rindex("[[regions]]")])
    result = cluster.say("admin", "set", "--retain-age", "none", "--cluster", f"{cluster.dir}/before.toml")
    ages = {it["name"]: it["settings"]["retain_age_ms"] for it in cluster.status()["regions"]}
    log(ages)
    shown.append(result.returncode == 0 and ages["far"] is not None)

    log("2. `admin mark-bucket`, exactly as `status` words it, when far's bucket was emptied")
    empty(cluster.bucket("far"))
    need(until(lambda: cluster.status()["problems"], 20), "the emptied bucket was not noticed")
    log(cluster.status()["problems"][0])
    result = cluster.say("admin", "mark-bucket", "--yes")
    shown.append(result.returncode == 0 and not until(cluster.is_backed_up, 10))
    cluster.say("admin", "mark-bucket", "--region", "far", "--yes")
    cluster.backed_up()

    log("3. `admin retire` of a region that is running, and in reach")
    if cluster.say("admin", "retire", "far", "--yes").returncode == 0:
        time.sleep(5)
        appended = cluster.run("append", "--region", "far", "--shard", 1, "late")
        time.sleep(5)
        names = cluster.read(shard=1)[0]
        log(f"far acknowledges: {appended.returncode == 0}. East has {names}. Healthy: {cluster.status()['healthy']}")
        shown.append(appended.returncode == 0 and names == [])
    log(shown)
    return any(shown)
