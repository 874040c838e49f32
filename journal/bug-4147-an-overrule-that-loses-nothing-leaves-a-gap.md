# BUG-4147: an overrule that loses nothing can leave a gap

2027-01-10. Severity: medium. Status: **open**. It comes from the fix of BUG-4060.

**Kind.** Outages and stalls.

**What happens.** If an atomic append was in flight when a lane stopped, an overrule can put a gap in its shard, though the disk that came back was whole. Readers then fail there as damaged.

**How to avoid it.** Start every replica in place of overruling. Otherwise read on from the stamp in the error.

**How it showed.** `a_lane_that_cannot_be_sure_of_its_log_waits_until_it_is_overruled` failed in one of three runs of CI. The lane had marked one shard, and the tail never went on. In 30 more runs, seven left gaps.
In one of six others, two appends ended as too old for the lane to remember. Whether 0.6.0 did that too was not traced.

**The cause,** from reading. Another lane had committed the entry, and this one still had its slot open. It cannot tell that from an old disk whose slot was filled later, and whose decision has since been forgotten. So it marks the shard.

**What to try.** Put the mark off until each open slot has ended, and make it only if the slot is aborted or the other lanes report a later entry.

**The test.** `open_bug_an_overrule_that_loses_nothing_fails_no_client` repeats that test, with its load, faults and verdict, and is expected to fail by a gap or by such an append. Any other failure fails CI.
Rounds before the first such failure are judged in full, but there may be none. Make it an ordinary test again with the fix.

**A wrong turn.** We first let the test accept gaps, and softened the manual to match. A review found the product at fault and the new test weaker, so both changes were taken back.
