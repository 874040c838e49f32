# BUG-1500: recent damage on every replica stops a lane, though intact copies exist

2027-01-03. Severity: low (outage). Status: **fixed**.

**How it showed.** An audit stopped a region's three nodes, flipped one bit of an entry that was 3 s old on each disk, and started them. Both other regions had the entry.
The reader got the entries before it, and then "lane 6 is not serving". A minute later `status` still said that no replica has every committed record. The other lanes took appends, but the other regions got none of them.
The same happened with a different entry damaged on each disk, so that each had two intact copies in the region. No damaged entry was delivered.

[The documents](../docs/OPERATIONS.md#a-failing-disk) promise that a damaged record is fetched again, or that the reader is told `Damaged`. That held for an entry that was a minute old.

**The cause,** as far as we traced it. Each restarted replica's log ends before its damaged record. A new head takes one whole log from one replica (`Recovery::advance`), and knows that none reaches what was committed.
It does not join several logs, or ask another region. So the lane waits, which is safe.

**The test in 0.4.0.** `open_bug_a_recent_record_that_every_replica_has_damaged_is_fetched_from_another_region` in `testing/sim/tests/sim/surplus_copies.rs`.

**What 0.4.0 left.** All of it. It needs all three disks to damage their newest records at once. No fix was tried: it would change how a head recovers, and was found on the day of the release.
The only way on is [to overrule the lane](../docs/OPERATIONS.md#a-lane-that-waits), which loses its entries from the damage on, and stops the region if another has them.

## Closed in 0.5

Start-up now applies a record's changes if only its entries are damaged, and treats it as a gap to be repaired. A recovering head also fetches the best log even if that is incomplete, and stages its own later records on it.
The tests are `a_recent_record_that_every_replica_has_damaged_is_fetched_from_another_region` and `a_lane_whose_replicas_have_each_lost_another_recent_record_needs_no_operator`, with mutants 1674 and 1675.

A lane still waits if one record's header or changes are damaged on every disk, or if its very last record is, before any commit mark. That is in [the promises' limits](../docs/PROMISES.md#power-cuts-and-repair).
