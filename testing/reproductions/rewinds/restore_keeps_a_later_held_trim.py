"""A restore keeps a trim from after its point if that trim put a hold on entries, and says nothing.

Each region appends to one shard while the other is down. Far's reader has a bookmark after far's 100 entries.
East is trimmed to an earlier one, and its bucket has everything.
A summary is then appended, east is trimmed to the later bookmark, and the cluster is lost 5 s later.
The restored cluster must have the summary or the 100 entries. `control` trims to a bookmark of east's, which needs no hold.
"""
import time

from backup_rig import BackupCluster
from script import CONTROL, main, say, wait_until

CONFIG = '[tuning]\nupload_after = "12s"\n'


def case(folder):
    old, bookmark = BackupCluster(folder, "old", {"east": 1, "far": 1}, CONFIG).found(), folder / "bookmark"
    old.must("topic", "create", "orders", "--shards", 1, "--retain", "forever")
    assert wait_until(lambda: "orders" in old.must("topic", "list", "--region", "far"), 20, every=0.2)
    old.kill("far-1")
    old.must("append", "--topic", "orders", "of east")
    old.kill("east-1")
    old.start("far-1")
    assert wait_until(lambda: old.run("topic", "list", "--region", "far").returncode == 0, 30, every=0.2)
    old.must("append", "--topic", "orders", "--region", "far", "first")
    old.must("read", "--topic", "orders", "--region", "far", "--bookmark", folder / "first")
    old.must("append", "--topic", "orders", "--region", "far", input="".join(f"entry-{n}\n" for n in range(100)))
    assert old.must("read", "--topic", "orders", "--region", "far", "--bookmark", bookmark).count("entry-") == 100
    old.start("east-1")

    def count(cluster, region="east"):
        return cluster.run("read", "--topic", "orders", "--from", "oldest", "--region", region).stdout.count("entry-")

    assert wait_until(lambda: count(old) == 100, 30, every=0.2)
    old.must("trim", "--topic", "orders", "--before", folder / "first", "--region", "east")
    assert count(old) == 100
    time.sleep(1)
    old.must("append", "--shard", 0, "tick")
    time.sleep(1)
    assert wait_until(lambda: "has everything" in old.run("status").stdout.split("\nfar:")[0], 120, every=0.2)
    say("east has just uploaded everything")
    time.sleep(1.5)
    if CONTROL:
        old.must("read", "--topic", "orders", "--bookmark", bookmark)
    old.must("append", "--shard", 0, "summary")
    old.must("trim", "--topic", "orders", "--before", bookmark, "--region", "east")
    assert count(old) == 0
    time.sleep(5)
    old.kill()
    new = old.restore("new")
    assert new and "summary" not in new.must("read", "--shard", 0), "the trim was inside the point"
    counts = {region: count(new, region) for region in new.regions}
    say("without the summary, orders has", counts)
    return [f"a trim from after the point is kept: {counts} of 100 backed-up entries"] * (min(counts.values()) < 100)


main(case)
