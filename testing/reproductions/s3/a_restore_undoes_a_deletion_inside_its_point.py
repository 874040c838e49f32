"""A restore brings back a topic that another region had deleted inside the restored point, and keeps the entry that followed the deletion.

While east is down, far deletes `quotes` and then appends "quotes is deleted" to `audit`. East restarts and admits both. Its bucket is
throttling one prefix, and takes one more object there. A restore from east's bucket then has far's entry and also `quotes`, with its
entries, in both regions, for good. It says that `quotes` was deleted "after that point". With `control`, the bucket takes two objects.

Promise 17 (a causally consistent point), and "Object storage": a restore keeps topics up to its point, and undoes only a *later* deletion.

Cause: a remote deletion is obeyed in the record that opens the admitting epoch E, and is dated E (`obey_deletions`,
crates/protocol/src/region/epoch/advancer.rs). The cut takes that admission once only E - 1 is closed
(crates/protocol/src/keep/archive/restore.rs:297), so it has far's deletion, but `rewind` undoes every step above E - 1 (rewind.rs:142).
The restored regions have admitted everything, and never read the deletion again. Any object that ends at E - 1 will do, and after a
failed upload the next object has exactly one epoch (archivist.rs:537).
"""

import time

from s3_mock import S3, is_object
from s3_rig import ENV, S3Cluster
from script import CONTROL, SetUpFailed, main, say, within

ENV["AWS_EC2_METADATA_DISABLED"] = "true"
REGIONS = {"east": 3, "far": 3}


def attempt(folder):
    """None if east admitted the deletion and the entry apart, so that the restored point lacks the entry."""
    s3, allowed, refused = S3(), [0], []
    old = S3Cluster(folder, "old", REGIONS).found(s3.url("old-{region}"), lanes=2)
    far = old.connect("far")
    session, audit = far.session(), far.create_topic("audit", 1)
    session.append(far.create_topic("quotes", 1), "a quote")
    time.sleep(1)
    assert within(30, old.is_backed_up)

    def throttle(it):
        if it.kind != "PUT" or not it.key.startswith("old-east/") or not is_object(it.key) or it.key.split("/")[-3:-1] != ["0", "0"]:
            return False
        if allowed[0] == 0:
            refused.append(it.key)
            return it.fail(503, "SlowDown")
        allowed[0] -= 1

    s3.hook = throttle
    old.kill(*old.nodes("east"))
    far.delete_topic("quotes", force=True)
    session.append(audit, "quotes is deleted")
    time.sleep(0.3)
    old.start(*old.nodes("east"))
    assert within(60, lambda: len(set(refused)) >= 3)
    assert old.values("audit") == ["quotes is deleted"] and [it.name for it in old.connect().topics()] == ["audit"]
    allowed[0] = 2 if CONTROL else 1
    time.sleep(8)
    old.kill()

    s3.hook, new = lambda _: False, S3Cluster(folder, "new", REGIONS)
    new.restore_from(s3.url("old-east"), s3.url("new-{region}")).check_returncode()
    new.start()
    new.healthy()
    time.sleep(3)
    faults = []
    for region in REGIONS:
        topics, entries = [it.name for it in new.connect(region).topics()], new.values("audit", "--region", region)
        say(region, "has the topics", topics, "and audit has", entries)
        faults += [f"{region} has the entry that followed the deletion, and the deleted topic"] * (bool(entries) and "quotes" in topics)
    new.kill()
    return faults if entries else None


def case(folder):
    for number in range(6):
        if (faults := attempt(folder / str(number))) is not None:
            return faults
    raise SetUpFailed("no restored point had the entry")


main(case)
