# BUG-1140: a tear just after a failover was called healthy

2027-01-02. Severity: medium. Status: fixed.

**How it showed.** In a review of [BUG-350](bug-350-torn-disk-snapshots-are-called-healthy.md)'s fix, a head died with a deposit in flight. The next head committed it, and the client then spent it in another lane.
The region was started from snapshots that had the spend and not the deposit, and called itself healthy. No link was slow. The gap lasted until the map showed the new generation to be active.

**Cause.** Only the head that wrote a record announced it. A new head commits what it inherits with its own first record, which has no entries.

**Fix.** A head announces its first record too, unless the log was empty (C10). Since 0.5 [heads announce nothing](225-causes-travel-with-contexts.md): the new head signs its receipt, and reports its newest record to the epoch lane.

**Test.** `a_lane_waits_if_it_lacks_an_entry_that_a_new_head_had_inherited` in `testing/sim/tests/sim/torn_snapshots.rs`.
