# BUG-314: overruling the epoch lane brought back an old retention

2027-01-02. Severity: high (lost data). Status: fixed. The tests are in `testing/sim/tests/sim/retention_changes.rs`.

**How it showed.** A region's retention was removed. The epoch lane's members were then rolled back, and the lane was overruled. The old retention deleted the entries of intact lanes,
with `status` healthy. The bucket's setting could be lost in the same way, and so could a topic's `forever`.

**The cause.** Nodes believed the epoch lane's head over their own higher revision, and nothing doubted what an overruled lane had left.

**The fix.** A node never takes a lower revision. It sends its own to the head, which commits that again, bucket and all. No node has a copy of the topics' retentions, so the epoch lane
also commits a *suspension* of all retention (T9): when it is overruled, when a node has a higher revision, and when it opens at a fork and finds a lane in a later epoch than its own.
`status` says so, and `sennit admin set` ends it, even with unchanged settings.

**The tests.** `overruling_the_epoch_lane_brings_back_no_old_settings`, `overruling_the_epoch_lane_suspends_retention_until_an_operator_confirms_it`,
`so_does_an_epoch_lane_that_goes_on_behind_the_other_lanes`, and mutant 514.

**The cost.** After such a loss disks fill until an operator acts. Version 5 adds the suspension to the lane's state and to reports.

**What is left.** A topic whose creation was lost is unknown, and the operator must create it again before ending the suspension. Any `admin set` ends it. Version 4 has recorded one
since [BUG-1540](bug-1540-topics-ages-went-on-after-an-overrule.md). If every disk of a region goes back together, nothing shows that a change was lost.

**Review.** An independent review read the fix, and saw its test fail under mutant 514. It found no fault, and wrote no new script.

A later review found that `overruling_the_epoch_lane_suspends_…` shows the suspension, but loses no change: a former member of the lane still has it. `an_overrule_that_loses_every_copy_of_a_change_takes_nothing` checks that it is lost,
at versions 4 and 5. It passes, and loses entries under mutant 514.
