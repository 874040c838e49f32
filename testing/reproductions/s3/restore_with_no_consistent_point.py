"""Retention overtakes one lane's uploads in a cluster of one region. `restore` should say that there is no consistent point.

It reports one, and gives halves of atomic appends that the old cluster had dropped whole. `control` stalls no lane.
`two` adds a second region, with which `restore` does refuse.
"""
import sys
import time

from s3_mock import S3
from s3_rig import ENV, S3Cluster
from script import CONTROL, main, say, wait_until

ENV.update(AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy-secret")


# The case. All above is s3_rig.py.


def case(folder):
    s3, regions = S3(), {"east": 3, **({"far": 3} if "two" in sys.argv else {})}
    old = S3Cluster(folder, "old", regions).found(s3.url("old-{region}"), "--retain-age", "10s")
    for region in regions:
        old.must("append", "--region", region, "--shard", "0,1", input="move\n" * 20)
    assert wait_until(old.is_backed_up, 8, every=0.3)
    s3.hook = lambda it: not CONTROL and it.kind == "PUT" and it.key.split("/")[2] == "1" and it.fail(503, "SlowDown")
    for _ in range(30):
        for region in regions:
            old.must("append", "--region", region, "--shard", "0,1", "later")
        time.sleep(1)
    old.kill()
    s3.hook, new = lambda _: False, S3Cluster(folder, "new", regions)
    if new.restore_from(s3.url("old-east"), s3.url("new-{region}")).returncode:
        return []
    new.start()
    new.must("status", "--wait", 60)
    faults = []
    for wait in (0, 5):
        time.sleep(wait)
        reads = [new.run("--region", "east", "read", "--shard", shard, "--from", "oldest") for shard in (0, 1)]
        counts = [(it.returncode, it.stdout.count("move"), it.stdout.count("later")) for it in reads]
        say("each shard's exit status, moves and later entries:", counts)
        faults += [f"the two shards of the atomic appends have {counts}"] * (counts[0][1] != counts[1][1])
    return faults[:1]


main(case, seconds=400)
