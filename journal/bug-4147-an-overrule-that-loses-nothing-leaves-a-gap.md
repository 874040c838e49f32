# BUG-4147: an overrule that loses nothing can leave a gap

2027-01-10. Severity: medium. Status: **partly fixed**. It comes from the fix of BUG-4060.

**Kind.** Outages and stalls.

**What happens.** An atomic append that was in flight when a lane stopped can end as too old to remember after an overrule, though the disk that came back was whole.

**How to avoid it.** Start every replica in place of overruling. Otherwise read the shard to learn whether the entry is there.

**How it showed.** `a_lane_that_cannot_be_sure_of_its_log_waits_until_it_is_overruled` failed in one of three runs of CI. The lane had marked one shard, and the tail never went on. In 30 more runs, seven left gaps.
In one of six others, two appends ended as too old for the lane to remember.

**The cause of the gap.** Another lane had committed the entry, and this one still had its reservation open. By stamps alone it cannot tell that from an old disk whose reservation was filled later, and whose decision has since been forgotten.

**The fix.** The other lanes also report the commits that they follow (C10). If every lane still has all of those, no step of any agreement is lost, and nothing is marked.
A head now drops steps that come from another controller's generation, since it does not follow their commits.

We had planned to put the mark off until each open reservation had ended. That needs more state, and would still mark a shard whose stamp was only that of a later entry in the same record.

**The cause of "too old".** A coordinator answers so to every retry of an entry that was stamped before another lane's overrule. 0.6.0 does too.

**The tests.** `an_overrule_that_loses_nothing_leaves_no_gap_where_a_copy_was_on_its_way`, and mutant 4147. `open_bug_an_overrule_that_loses_nothing_fails_no_client` repeats the test on real nodes, and is expected to fail.

**A wrong turn.** We first let the test accept gaps, and softened the manual to match. A review found the product at fault and the new test weaker, so both changes were taken back.
