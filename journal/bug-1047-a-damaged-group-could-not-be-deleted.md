# A group whose last records were lost could not be deleted

2027-01-02. Severity: medium (disks fill). Status: fixed, but for what is left, below. It was never released.

**Kind.** Outages and stalls.

**What happens.** A group whose last commits were in an accepted loss must be deleted, and that works only in the region that wrote them. Elsewhere the deletion fails, and names that region.

**How to avoid it.** Delete it there, or delete the topic `_group.NAME` in any region.

**How it showed.** [BUG-1043](bug-1043-an-old-loss-stopped-groups-and-snapshots.md) left such a group, and advised another name. But a trim behind a snapshot waits for every group that it cannot load, so none could be made again.

**The cause.** A deletion went on at the first entry after the loss, and there was none.

**The fix.** It then goes on at the end of the log.

**The test.** `a_group_can_be_deleted_if_nothing_follows_its_lost_records`, with mutant 1247.

**The cost.** If the search for a later entry times out, a deletion may miss a live member, which then ends with `Deleted`.

**What is left.** The deletion must be made in the region that wrote the lost records, since later loads look there for a way past the loss. One that was made elsewhere reported success, though the group still failed as damaged.
So such a deletion now loads the group again, and fails with `DamagedIn`, which names the region (`a_deletion_that_leaves_a_group_damaged_fails_and_says_where_to_make_it`, mutant 1742).
Its record stays in the log, and counts if the lost records come back. It still does not work there (`open_bug_a_damaged_group_can_be_deleted_in_any_region`). Deleting the group's topic does (`a_damaged_groups_topic_can_be_deleted_in_any_region`), and needs the grant to trim that. `a_damaged_group_is_deleted_everywhere_by_the_region_that_wrote_it` shows the way that works.

**Review.** An independent review lost a random range of a group's records in each of 20 seeds, in one region. The group could always be deleted, and a snapshot then saved. Mutant 1247 is caught.

Another review damaged a group's last records on every disk of two real regions. A deletion in the wrong one named the right one: in the command line, over HTTP (502 `damaged`) and in Python (`GroupError`, not retryable).
A deletion there then worked, and the group could be joined anew. `a_deletion_succeeds_only_if_the_group_is_then_of_use` adds that a repeated deletion fails again. Mutant 1742 is caught.
