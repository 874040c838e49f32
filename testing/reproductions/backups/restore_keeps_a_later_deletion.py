"""A restore applies a topic's deletion, and a shorter retention, from after its restored point.

So entries inside that point are lost, though `restore` counts them and says that their shards have them again.
The application had copied them to a new topic before it deleted the old one, and the restored cluster has neither copy.
`control` deletes and shortens nothing.
"""
import time

from backup_rig import BackupCluster
from script import CONTROL, main, say, wait_until


def case(folder):
    old = BackupCluster(folder, "old", {"east": 3}, config="").found()
    lines = "".join(f"entry-{n}\n" for n in range(100))
    for topic in ("orders", "ledger"):
        old.must("topic", "create", topic, "--shards", 4, "--retain", "forever")
        old.must("append", "--topic", topic, input=lines)
    def objects():
        return {it for it in old.buckets.rglob("*") if it.is_file() and not {"manifests", "cutoffs"} & set(it.parts)}
    def is_backed_up():
        return (done := old.run("status")).returncode == 0 and "has everything" in done.stdout
    assert wait_until(is_backed_up, 100, every=0.2)
    # Begin just after an upload, so that the next is 35 s away.
    before = objects()
    old.must("append", "--shard", 0, "tick")
    assert wait_until(lambda: objects() - before, 60, every=0.2) and wait_until(is_backed_up, 60, every=0.2)
    say("status is healthy, and the bucket has everything")
    for topic in ("orders", "ledger"):
        old.must("topic", "create", f"{topic}-v2", "--shards", 4, "--retain", "forever")
        old.must("append", "--topic", f"{topic}-v2", input=lines)
    if not CONTROL:
        old.must("topic", "delete", "orders", "--yes")
        old.must("topic", "set-retention", "ledger", "1s")
    time.sleep(20)
    old.kill()
    new = old.restore("new")
    time.sleep(10)
    new.show("topic", "list")
    faults = []
    for topic in ("orders", "ledger"):
        counts = [new.run("read", "--topic", it, "--from", "oldest").stdout.count("entry-") for it in (topic, f"{topic}-v2")]
        say(f"{topic} has {counts[0]} of its 100 entries, and its copy has {counts[1]}")
        faults += [f"the backed-up entries of {topic} are in neither it nor its copy"] * (max(counts) < 100)
    return faults


main(case)
