# BUG-1620: a head whose disk hung in a large checkpoint kept its lanes

2027-01-08. Severity: high (outage). Status: **fixed**.

**How it showed.** `a_disk_that_hangs_in_a_long_checkpoint_still_loses_its_lanes` used to cause its checkpoint by finalizing an upgrade. Once it began the checkpoint directly,
no append was answered in the next 3 s, and nobody was blamed. The first guess was that the test's timing had changed. Printing the head's pipeline showed that it was empty.

**The cause.** A head names its late members by comparing their acks of the oldest record in flight. It takes no append while its store has 12 MiB unsynced.
So if its disk hung in a larger write, at a moment when the lane had nothing in flight, it never made a record to be late with. Its heartbeats went on.

**The fix.** A head names itself if appends wait for that reason, it has no record in flight, and its present write has taken a failure timeout.
The controller's usual excuses apply: a write of states has its own allowance, and nobody is blamed if most disks are slow.

**The test.** The same one, which now hangs each of the three nodes in turn, and mutant 1620.
