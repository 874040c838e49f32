"""In a split, `set-retention 30d` succeeds with no warning while the other region goes on deleting after 15 s.

`orders` is kept for 15 s. East sets `forever`, which fails as it should. The operator settles for `30d`, which succeeds at once. Far has
heard of neither, and deletes all 100 entries. With `control`, `30d` is the first change, and fails.

Promise: PROMISES.md 8, "A longer retention takes effect, but says which region has not heard", and 10.
Cause: `await_retention` (crates/client/src/topics.rs:63) compares only with this region's last value, which the others may never have had.
"""

import time

from script import CONTROL, main, say, within
from site_rig import Site


def case(folder):
    site = Site(folder, "prod", {"east": 3, "far": 3}).found(has_bucket=False)

    def left_in(region):
        return len(site.values("orders", "--region", region, "--from", "remains"))

    site.must("topic", "create", "orders", "--shards", 2, "--retain", "15s")
    site.must("append", "--topic", "orders", input="order\n" * 100)
    time.sleep(2)
    assert left_in("far") == 100
    site.split(("east", "far"), ("far", "east"))
    if not CONTROL:
        assert site.show("topic", "set-retention", "orders", "forever", "--timeout", "4s").returncode
    if site.show("topic", "set-retention", "orders", "30d", "--timeout", "4s").returncode:
        return []
    within(25, lambda: left_in("far") == 0)
    say({it: left_in(it) for it in site.regions})
    return ["the command succeeded, and far deleted by the old age"] * (left_in("far") < 100)


main(case)
