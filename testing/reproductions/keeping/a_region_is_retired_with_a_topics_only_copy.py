"""`admin retire` retires the only region that has a `forever` topic's entries, and says that every other region has all of them.

`orders` is kept for 10 s. In a split, far sets `forever`, is told that east has not heard, and repeats it after the heal until it
succeeds, as TRIM.md says. East has meanwhile expired the 100 entries, so only far has them. `admin retire far`, without
`--accept-loss`, succeeds, and they are in no region. With `control` there is no split.

Promise: PROMISES.md, "`admin retire` ... refuses if it may have the only copy of an entry", and C11. OPERATIONS.md excuses only
entries that were trimmed, or that expired "under a retention as long as far's".

Cause: `kept_only_by` (crates/client/src/retirement/kept.rs:22) compares whole records and the cutoff of the region's retention. A report
has only `default_cutoffs` (crates/protocol/src/state/retention.rs:127), so what a topic's own retention took is not seen.
"""

import time

from script import CONTROL, main, say, within
from site_rig import Site


def case(folder):
    site = Site(folder, "prod", {"east": 3, "far": 3}).found(has_bucket=False)

    def left_in(region):
        return len(site.values("orders", "--region", region, "--from", "remains"))

    site.must("topic", "create", "orders", "--shards", 2, "--retain", "10s", "--region", "far")
    site.must("append", "--topic", "orders", "--region", "far", input="".join(f"order {it}\n" for it in range(100)))
    assert within(5, lambda: site.run("topic", "describe", "orders").returncode == 0 and left_in("east") == 100)
    time.sleep(2)
    if not CONTROL:
        site.split(("east", "far"), ("far", "east"))
    keep = ("topic", "set-retention", "orders", "forever", "--region", "far", "--timeout", "3s")
    site.show(*keep)
    within(20, lambda: left_in("east") == 0)
    site.heal()
    assert within(30, lambda: site.show(*keep).returncode == 0)
    site.healthy()
    say({it: left_in(it) for it in site.regions})
    assert left_in("far") == 100
    if site.show("admin", "retire", "far", "--yes").returncode:
        return []
    site.stop(*site.nodes("far"))
    return [f"far was retired as losing nothing, and east has {left_in('east')} of its 100 entries"] * (left_in("east") < 100)


main(case)
