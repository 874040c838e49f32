"""After `admin retire`, status is healthy and says that the bucket has everything, but the backup lacks the retirement.

`restore` then refuses the regions that docs/BUCKET.md says to name. `control` waits 70 s more before the disaster.
"""
import time

from backup_rig import BackupCluster
from script import CONTROL, main, say, wait_until


def case(folder):
    old = BackupCluster(folder, "old", {"east": 1, "far": 1}, config="").found()
    for region in old.regions:
        old.must("append", "--shard", 0, "--region", region, "entry")
    def is_backed_up():
        return (done := old.run("status")).returncode == 0 and done.stdout.count("has everything") == len(old.regions)
    time.sleep(1)
    assert wait_until(is_backed_up, 90, every=0.2)
    old.must("admin", "retire", "far", "--yes")
    del old.regions["far"]
    assert wait_until(is_backed_up, 90, every=0.2)
    say("far is retired, status is healthy, and the bucket has everything")
    time.sleep(70 if CONTROL else 5)
    old.kill()
    new = old.restore("new")
    return [] if new else ["restore wants nodes for the retired region"]


main(case)
