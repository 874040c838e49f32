"""One object that the S3 server can no longer read ends its stream's eviction, so the disks fill and appends are refused.

It is the cause of 01. The mock cuts that object's body short, as MinIO does. `control` gives damaged bytes instead.
"""
import os
import time

from s3_mock import S3
from s3_rig import ENV, S3Cluster
from script import CONTROL, main, wait_until

ENV.update(AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy-secret")


# The case. All above is s3_rig.py.


def case(folder):
    s3 = S3()
    config = '[tuning]\nupload_after = "1s"\n[storage]\nmax_bytes = "128MiB"\ncompact_after = "2s"\n'
    old = S3Cluster(folder, "old", {"east": 3}, config).found(s3.url("old"))
    old.must("append", "--shard", 0, input=os.urandom(300_000).hex() + "\n")
    for _ in range(3):
        assert wait_until(old.is_backed_up, 60, every=0.3)
        old.must("append", "--shard", 0, "tick")
    [key] = [key for key, data in s3.objects.copy().items() if len(data) > 200_000]
    s3.objects[key] = s3.objects[key][:5000] + b"damage" + s3.objects[key][5006:]
    s3.hook = lambda it: not CONTROL and (it.kind, it.key) == ("GET", key) and it.answer(*it.carry_out(), cut=0)
    lines = "".join(os.urandom(100_000).hex() + "\n" for _ in range(20))
    for n in range(80):
        if not wait_until(lambda: old.run("append", "--shard", 0, "--timeout", "10s", input=lines).returncode == 0, 60, every=0.3):
            old.show("status")
            return [f"appends have failed for a minute, after {4 * n} MB"]
        time.sleep(0.3)
    return []


main(case, seconds=400)
