# BUG-650: a lane whose nodes alone went back to old snapshots went on

2027-01-02. Severity: critical. Status: fixed.

**How it showed.** In a review of BUG-350's fix, three of nine nodes went back to snapshots, and the other six ran on. The lane that those three shared had lost an acknowledged entry, and `status` was healthy.

**Cause.** What the nodes had heard of a lane's commits was used only when a controller was formed. Here the controller lived on.

**Fix.** Its leader also puts what it has heard in the map whenever it repairs a lane (`Placement::require`, C10).

**Test.** `a_lane_whose_disks_alone_are_restored_waits_for_an_operator` in `testing/sim/tests/sim/torn_snapshots.rs`, and planted bug 850.

**Cost.** Such a lane now waits for its newer disks, or for an overrule. One that has lost nothing never waits for this.

**What is left.** A leader has heard nothing of the last second's commits, and a running client checks its history only after a cold start.

**Review.** An independent review kept the nodes down for up to 700 s, and brought them back up to 60 s apart. The lane waited. With `exclude_after` it did not, which is [BUG-671](bug-671-an-automatic-exclusion-let-a-restored-lane-go-on.md).
