"""`admin drain` says that a node is done with, though it has the only copy of records that the bucket is known to have lost.

east-1 has a larger disk, so it has evicted nothing, and the others have. An earlier maintenance of east-2 has given
the records to a fourth node, which has evicted them too. The bucket is then emptied, which `status` reports.
east-1 is drained and forgotten by the recipe, and the bucket is marked. `control` marks the bucket before the drain.
`objects` loses only some objects, while the bucket refuses writes. `unnoticed` drains before the scrub finds that loss.
"""
import os
import subprocess
import sys
import time

from node_rig import next_port
from s3_mock import S3
from s3_rig import ENV, S3Cluster
from script import CONTROL, main, say, wait_until

ENV.update(AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy-secret")


# The case. All above is s3_rig.py.


def case(folder):
    s3, tuning = S3(), '[tuning]\nupload_after = "1s"\n[storage]\ncompact_after = "1s"\ncache_bytes = "256KiB"\n'
    old = S3Cluster(folder, "old", {"east": 3}, tuning).found(s3.url("old"))
    old.config = 'local_bytes = "2MiB"\n'
    for node in ("east-2", "east-3"):
        old.kill(node)
        old.start(node)
        old.must("status", "--wait", 60)
    for part in range(10):
        old.must("append", "--shard", 0, input="".join(f"entry-{part}-{n} {os.urandom(10_000).hex()}\n" for n in range(50)))
        assert wait_until(old.is_backed_up, 60, every=0.3)
    old.ports["east-4"], old.config = next_port(), tuning + old.config
    old.must("add-node", "east", f"127.0.0.1:{old.ports['east-4']}")
    old.start("east-4")
    old.must("status", "--wait", 60)
    old.must("admin", "drain", "east-2")
    old.must("admin", "enlist", "east-2")
    time.sleep(8)
    assert wait_until(old.is_backed_up, 60, every=0.3)
    is_unnoticed = "unnoticed" in sys.argv and not CONTROL
    is_emptied = "objects" not in sys.argv and not is_unnoticed
    if is_emptied:
        s3.objects = {}
    else:
        s3.hook = lambda it: not is_unnoticed and it.kind == "PUT" and it.fail(503, "SlowDown")
        for key in sorted(it for it in list(s3.objects) if "/0/0/" in it)[:4]:
            del s3.objects[key]
    words = "has everything" if is_unnoticed else "identity" if is_emptied else "has lost"
    assert wait_until(lambda: words in old.run("status").stdout, 90, every=0.3)
    count = lambda: old.run("read", "--shard", 0, "--timeout", "10s").stdout.count("entry-")  # noqa: E731
    assert count() == 500
    say(f"status has the words {words!r}, and all 500 entries can be read")

    def repair():
        s3.hook = lambda _: False
        if is_emptied:
            old.show("admin", "mark-bucket", "--region", "east", "--yes")
        wait_until(old.is_backed_up, 30, every=0.3)

    if CONTROL:
        repair()
    try:
        is_drained = old.show("admin", "drain", "east-1", timeout=60).returncode == 0
    except subprocess.TimeoutExpired:
        is_drained = False
    assert is_drained or not CONTROL
    if is_drained:
        old.kill("east-1")
        old.show("admin", "forget", "east-1", "--yes")
    if not CONTROL:
        repair()
    old.show("status")
    left = count()
    return [f"after a drain that succeeded, a read gets {left} of 500 entries"] * (left < 500)


main(case, seconds=400)
