"""While a node is drained, a key that was made a moment ago is "too old", for good. `control` drains no node.

`key_window` is 5 s only to save waiting for eleven minutes. With `plain`, the appends have no key."""
import sys
import time

from plain_rig import PlainCluster, run


def scenario(is_control):
    is_plain = "plain" in sys.argv
    cluster = PlainCluster({"east": 4}, 4, "[tuning]\n" + ("remembered = 64\n" if is_plain else 'key_window = "5s"\n'))
    if not is_control:
        cluster.must("admin", "drain", "east-1")
    for n in range(100):
        cluster.run("append", "--shard", 1, "early", *([] if is_plain else ["--idempotency-key", f"undated:{n}"]))
    time.sleep(8)
    cluster.healthy()
    failed = []
    for _ in range(300):
        key = [] if is_plain else ["--idempotency-key", cluster.must("new-key").strip()]
        tries = [cluster.run("append", "--shard", 1, "order", *key) for _ in range(1 if is_plain else 3)]
        if all("too old" in it.stderr for it in tries):
            failed.append((key, tries[-1].stderr))
    print(f"{len(failed)} of 300 new appends were too old on every try", failed[:1])
    return failed


run(scenario)
