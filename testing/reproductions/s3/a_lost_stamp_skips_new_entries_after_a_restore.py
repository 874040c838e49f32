"""After a restore, a read from the stamp of a lost entry fails only at first. Then it succeeds, and skips the restored cluster's new entries.

A consumer keeps the stamp of the last entry that it handled, and resumes with `--from STAMP`. The bucket is down for a few seconds, the
disks are lost, and the cluster is restored, so that entry is lost. The consumer is told "this region has no entry stamped ...", and
its supervisor restarts it. Once the new cluster's epochs have caught up with the lost ones, the same read succeeds. It does not give the
entry with that stamp, and leaves out all that was acknowledged since the restore. A bookmark or an offset of the same place is refused for good.
With `control`, the bucket stays up, and the entry is restored.

Promise 13: "A read from a stamp gives that entry and all that does not precede it". docs/CONCEPTS.md: a stamp "names an entry".

Cause: the new epochs begin only 2 above the backup's (crates/protocol/src/keep/archive/restore.rs:354), so they run through the lost
history's again, unlike offsets. `Start::Stamp` has no anchor, and `FindDeps` (crates/client/src/machine/read/deps.rs) checks only that the
lane has got past the stamp, not that it has such an entry.
"""

import time

from s3_mock import S3
from s3_rig import ENV, S3Cluster
from script import CONTROL, main, say, within

ENV["AWS_EC2_METADATA_DISABLED"] = "true"
REGIONS = {"east": 3}


def case(folder):
    s3 = S3()
    old = S3Cluster(folder, "old", REGIONS).found(s3.url("old"), lanes=2)
    client = old.connect()
    session, orders = client.session(), client.create_topic("orders", 1)
    session.append(orders, "first")
    assert within(30, old.is_backed_up)
    s3.hook = lambda it: not CONTROL and it.fail(503, "SlowDown")
    for number in range(100):
        session.append(orders, f"old {number}")
        time.sleep(0.02)
    handled = list(session.read(orders))[-1].stamp
    assert not CONTROL or within(30, old.is_backed_up)
    old.kill()

    s3.hook, new = lambda _: False, S3Cluster(folder, "new", REGIONS)
    new.restore_from(s3.url("old"), s3.url("new")).check_returncode()
    new.start()
    client = new.healthy().connect()
    session, orders, sent = client.session(), client.topic("orders"), []
    for _ in range(10):
        for _ in range(30):
            sent.append(f"new {len(sent)}")
            session.append(orders, sent[-1])
            time.sleep(0.02)
        done = new.run("read", "--topic", "orders", "--from", handled)
        say(f"after {len(sent)} new orders, a read from {handled} ->", done.returncode, done.stderr.strip())
        if done.returncode == 0:
            got = new.values("orders", "--from", handled)
            skipped = [it for it in sent if it not in got]
            return [f"the read began with {got[:1]}, and skipped {len(skipped)} new orders with no error"] * bool(skipped)
    return []


main(case)
