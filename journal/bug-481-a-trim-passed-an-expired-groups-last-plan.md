# BUG-481: A trim behind a snapshot passed an expired group that could still go on

Date: 2027-01-02. Severity: medium. Status: fixed.

**How it showed.** In the simulator, in a review of [BUG-315](bug-315-a-trim-behind-a-snapshot-passed-groups.md). A group's log had lost a record just before its last plan, and the trim took the group's unprocessed entry.

**The cause.** Such a group is `Expired`, and the trim took that to mean that it has no place. But a member that joins from `oldest` goes on from the plan.

**The fix.** The trim loads each group as that member would.

**The test.** `a_trim_behind_a_snapshot_does_not_pass_an_expired_group_whose_last_plan_is_left`, which failed before the fix. Mutant 681.

**The cost.** Such a group holds the trim, which names it, though lists leave it out. It can be deleted.

**What is left.** A group with no plan left has neither a topic nor a place, and is passed. To fail for it would stop every trim for good, since the record of a deletion expires too.
