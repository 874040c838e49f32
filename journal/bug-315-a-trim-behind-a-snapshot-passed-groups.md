# BUG-315: A trim behind a snapshot deleted entries that a group had yet to process

Date: 2027-01-02. Severity: critical. Status: fixed.

**How it showed.** `sennit snapshot trim` exited with 0 and said that it had left what groups needed. The group was then told `Trimmed`. It took a token that could not read `_group.NAME`,
or a group that had begun in another region during a split.

**The cause.** The trim passed over every group that failed to load for a lasting reason, and knew only the groups that had reached its region.

**The fix.** Invariant S3: in doubt, it keeps.

- A group that cannot be loaded fails the trim, and the error names it. Only a deleted or expired group, which has no place, is passed.
- The trim appends its floor record first. It then waits until each other region has admitted that record, and this region has admitted all that they had written by then
  (`machine/regions.rs`, from the nodes' reports). So it sees every group that existed anywhere when it began.
- It reads the snapshot to its end first, and so trims nothing behind one that is damaged.
- It names the groups that it stopped at, in `left_for`.

A state machine whose background trim cannot tell logs a warning, and goes on with its calls and its snapshots. Otherwise any team's new group could stop a ledger.

**The tests.** `a_trim_behind_a_snapshot_fails_and_names_a_group_that_its_token_may_not_read`, `a_trim_behind_a_snapshot_does_not_pass_a_group_that_the_region_has_yet_to_hear_of` and
`nothing_is_trimmed_behind_a_snapshot_that_cannot_be_loaded`. Each failed before the fix. Mutant 515. `each_region_restores_from_a_snapshot_that_covers_its_own_trims` trimmed in a split. It now expects that to fail
once the floor is raised, and makes the same trim by hand.

**The cost.** No topic is trimmed behind a snapshot while a region is down or cut off, though such a trim freed none of the region's own entries before the heal anyway. A trimming state machine then saves
at most one snapshot in each of its client's timeouts. Each trim takes a round trip to the farthest region, a read of the snapshot, and one small record.
Only a group's log says which topic it reads, so the token must read every group of the cluster. `SnapshotError::Group` has changed its shape, and has two new siblings.

**What is left.** A group that is created after the trim has begun is overtaken, and is told so.

**Review.** An independent review broke it twice: on a full disk ([BUG-480](bug-480-a-trim-on-a-full-disk-passed-a-group.md)), and with an expired group's last plan ([BUG-481](bug-481-a-trim-passed-an-expired-groups-last-plan.md)).
It made Python show the warning ([BUG-482](bug-482-python-hid-a-blocked-trim.md)), and found a disk that stays full ([BUG-483](bug-483-a-full-disk-cannot-hear-from-a-region.md), open).
The fix held with a retired region, with one that was added after the client connected, and in 60 seeds with a late lane, slow nodes and a crash. Each is now a test. A group that is created during a trim fares as if it came just after, which is no fault.
The changed test still catches mutant 180, and has the same final assertions. The trim now asks for reports less often the longer it waits.
