"""S3 throttles by prefix. For a while it refuses GETs under one lane's prefix, and serves the rest. No object is harmed.

The right result: a reader and a restore wait, or fail with the bucket's own error. Nothing is called lost or damaged, and no
loss can be accepted. `forbidden` answers 403 in place of 503, and also tries a restore, which does not wait for that to pass.
"""
import os
import re
import sys
import time

from s3_mock import S3, is_object
from s3_rig import ENV, S3Cluster
from script import main, wait_until

ENV.update(AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy-secret")
ENTRIES = 200


def case(folder):
    s3, is_forbidden, refused, faults = S3(), "forbidden" in sys.argv, [], []
    config = '[tuning]\nupload_after = "1s"\n[storage]\nlocal_bytes = "1MiB"\ncache_bytes = "1MiB"\ncompact_after = "2s"\n'
    old = S3Cluster(folder, "old", {"east": 3}, config).found(s3.url("old"))
    for _ in range(ENTRIES // 20):
        old.must("append", "--shard", 0, input="".join(os.urandom(100_000).hex() + "\n" for _ in range(20)))
        assert wait_until(old.is_backed_up, 60, every=0.3)
    # The nodes evict meanwhile, and forget at the restart what they have read from the bucket.
    time.sleep(10)
    old.kill()
    old.start()
    old.must("status", "--wait", 60)

    prefix = max(filter(is_object, list(s3.objects)), key=lambda it: len(s3.objects[it])).rsplit("/", 2)[0] + "/"
    answer = (403, "AccessDenied") if is_forbidden else (503, "SlowDown")

    def refuse(request):
        is_refused = request.kind == "GET" and request.key.startswith(prefix)
        if is_refused:
            refused.append(request.key)
            request.fail(*answer)
        return is_refused

    s3.hook = refuse
    read = old.run("read", "--shard", 0, "--timeout", "20s")
    assert read.returncode != 0 and refused, "nothing was evicted"
    faults += ["a reader was told that entries are damaged"] * ("damaged" in read.stderr)
    is_called_lost = wait_until(lambda: re.search("has lost|no disk and no region", old.run("status").stdout), 20, every=0.3)
    faults += ["status says that the bucket has lost records"] * is_called_lost
    old.show("status")
    accepted = old.show("admin", "accept-loss", "--region", "east", "--yes")
    faults += ["a loss was accepted"] * ("is accepted" in accepted.stdout + accepted.stderr)
    if is_forbidden:
        done = S3Cluster(folder, "new", {"east": 3}).restore_from(s3.url("old"), s3.url("new"), "--accept-loss")
        faults += ["a restore did not fail with the bucket's error"] * (done.returncode == 0 or "403" not in done.stderr)
    s3.hook = lambda _: False
    old.must("status", "--wait", 60)
    assert old.must("read", "--shard", 0).count("\n") == ENTRIES
    return faults


main(case, seconds=400)
