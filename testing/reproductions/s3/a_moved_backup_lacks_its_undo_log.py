"""After a move to an empty bucket, `status` is healthy and says that it "has everything", but `restore` refuses the backup.

Two regions. The last thing that happens is that east deletes a topic. The operator then runs `admin set --bucket NEW`, which is
allowed since the disks have everything, and waits for "has everything", after which the manual lets the old bucket go. `restore` from
east's new bucket says that it "lacks a file in lane 2's `cutoffs` folder", and advises waiting for the very status that was given.
That lasts until the next append. With `emptied`, the bucket is emptied and marked in place of the move.
With `control`, the topic is not deleted.

Promises 17 ("One region's bucket alone restores a cluster", to all that it had when `status` was last healthy with no upload lag),
and the recipe of docs/BUCKET.md for a move.

Cause: far's confirmation of the deletion leaves an undo step that is dated with the open epoch, and counts as no entry, so that
epoch is never closed (crates/protocol/src/lane/log/record_builder.rs:236, from `obey_deletions`). Every restore therefore needs the step.
The lane forgets it once the old bucket has it (`forget_published_steps`, crates/protocol/src/keep/archive/archivist.rs:655), so the new
bucket gets a file with no steps (archivist.rs:735). Nothing compares the `cutoffs` folder with what a restore needs (rewind.rs:135).
"""

import sys
import time

from s3_mock import S3
from s3_rig import ENV, S3Cluster
from script import CONTROL, main, say, within

ENV["AWS_EC2_METADATA_DISABLED"] = "true"
REGIONS = {"east": 3, "far": 3}


def case(folder):
    s3 = S3()
    old = S3Cluster(folder, "old", REGIONS).found(s3.url("first-{region}"), lanes=2)
    for topic in ("ledger", "scratch"):
        old.must("topic", "create", topic, "--shards", 2)
        old.must("append", "--topic", topic, "an entry")
    time.sleep(1)
    if not CONTROL:
        old.connect().delete_topic("scratch")
    assert within(30, old.is_backed_up)
    time.sleep(3)

    if "emptied" in sys.argv:
        prefix, s3.objects = "first", {key: data for key, data in s3.objects.copy().items() if not key.startswith("first-east/")}
        assert within(30, lambda: old.run("status").returncode)
        time.sleep(6)
        old.must("admin", "mark-bucket", "--region", "east", "--yes")
    else:
        prefix = "second"
        old.must("admin", "set", "--bucket", s3.url("second-{region}"))
    assert within(60, old.is_backed_up)
    time.sleep(10)
    assert within(10, old.is_backed_up)
    say("status is healthy, and every bucket has everything")
    old.kill()
    done = S3Cluster(folder, "new", REGIONS).restore_from(s3.url(f"{prefix}-east"), s3.url("new-{region}"))
    assert done.returncode == 0 or "cutoffs" in done.stderr
    return ["a healthy backup was refused"] * (done.returncode != 0)


main(case)
