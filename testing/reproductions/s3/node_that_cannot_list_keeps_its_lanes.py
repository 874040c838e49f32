"""One node alone is refused some kind of request (LIST, or the one that is named as an argument). It should give up its lanes in 30 s.

It keeps them for good, so they get no manifest, and the whole region's backup stops at that moment.
`control` refuses all of that node's requests, and the backup goes on.
"""
import sys
import time

from s3_mock import S3
from s3_rig import ENV, S3Cluster
from script import CONTROL, main, wait_until

ENV.update(AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy-secret")


# The case. All above is s3_rig.py.


def case(folder):
    s3 = S3()
    kinds = {"LIST", "GET", "PUT", "DELETE", "HEAD"}
    kinds = kinds if CONTROL else kinds & set(sys.argv) or {"LIST"}
    old = S3Cluster(folder, "old", {"east": 4}).found(s3.url("old"), lanes=8)
    old.must("append", "--shard", "0-7", "entry-first")
    assert wait_until(old.is_backed_up, 60, every=0.3)
    s3.hook = lambda it: it.who == "east-2" and it.kind in kinds and it.fail(403, "AccessDenied")
    if "restart" in sys.argv:
        old.kill("east-2")
        old.start("east-2")
    for n in range(100):
        old.must("append", "--shard", "0-7", f"entry-{n}")
        time.sleep(1)
    old.show("status")
    old.kill()
    done = S3Cluster(folder, "new", {"east": 3}).restore_from(s3.url("old"), s3.url("new"))
    count = int(done.stdout.split("east: ")[1].split()[0])
    return [f"after 100 s, the backup has {count} of 101 entries"] * (count < 80)


main(case, seconds=400)
