# A group whose last records were lost could not be deleted

2027-01-02. Severity: medium (disks fill). Status: fixed. It was never released.

**How it showed.** [BUG-1043](bug-1043-an-old-loss-stopped-groups-and-snapshots.md) left such a group, and advised another name. But a trim behind a snapshot waits for every group that it cannot load, so none could be made again.

**The cause.** A deletion went on at the first entry after the loss, and there was none.

**The fix.** It then goes on at the end of the log.

**The test.** `a_group_can_be_deleted_if_nothing_follows_its_lost_records`, with mutant 1247.

**The cost.** If the search for a later entry times out, a deletion may miss a live member, which then ends with `Deleted`.

**Review.** An independent review lost a random range of a group's records in each of 20 seeds, in one region. The group could always be deleted, and a snapshot then saved. Mutant 1247 is caught.

Another review damaged a group's last records on every disk of two real regions. A deletion in the wrong one named the right one: in the command line, over HTTP (502 `damaged`) and in Python (`GroupError`, not retryable).
A deletion there then worked, and the group could be joined anew. `a_deletion_succeeds_only_if_the_group_is_then_of_use` adds that a repeated deletion fails again. Mutant 1742 is caught.

**The second fix.** At first the deletion worked only in the region that wrote the lost records, since a load looked only there for a way past them. Elsewhere it failed with `DamagedIn`.
A load that meets a loss now searches again from the end, in short steps, and so finds any region's deletion (`a_damaged_group_can_be_deleted_in_any_region`, mutant 2310).
Bisecting came first, and took over a minute, since each read that fails first looks for a place to go on.
