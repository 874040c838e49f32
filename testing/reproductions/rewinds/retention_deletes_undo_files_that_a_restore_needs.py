"""A region deletes files of `cutoffs` that a restore needs, so the backup of a healthy cluster is refused.

Default tuning. The region keeps entries for 5 s, and has a `forever` topic that is backed up. No retention ever changes.
It makes a topic every few seconds, and is lost before its next upload. `control` keeps entries for 7 days.
With `delete`, the `forever` topic is first copied and deleted, and the restore is repeated with --accept-loss.
"""
import sys
import time

from backup_rig import BackupCluster
from script import CONTROL, main, say, wait_until


def case(folder):
    old = BackupCluster(folder, "old", {"east": 3}, config="").found("--retain-age", "7d" if CONTROL else "5s")
    lines = "".join(f"entry-{n}\n" for n in range(100))
    old.must("topic", "create", "ledger", "--shards", 4, "--retain", "forever")
    old.must("append", "--topic", "ledger", input=lines)
    assert wait_until(lambda: "has everything" in old.run("status").stdout, 100, every=0.2)
    say("the bucket has everything")
    if "delete" in sys.argv:
        old.must("topic", "create", "ledger-v2", "--shards", 4, "--retain", "forever")
        old.must("append", "--topic", "ledger-v2", input=lines)
        old.must("topic", "delete", "ledger", "--yes")
    for number in range(10):
        old.must("topic", "create", f"other-{number}", "--shards", 1)
        time.sleep(2.8)
    old.must("status")
    old.kill()
    new = old.restore("new")
    faults = ["the backup of a healthy cluster is refused"] * (new is None)
    new = new or old.restore("forced", flags=["--accept-loss"])
    assert new
    time.sleep(3)
    counts = [new.run("read", "--topic", it, "--from", "oldest").stdout.count("entry-") for it in ("ledger", "ledger-v2")]
    say("ledger and its copy have", counts)
    return faults + ["the backed-up entries of ledger are in neither it nor its copy"] * (max(counts) < 100)


main(case)
