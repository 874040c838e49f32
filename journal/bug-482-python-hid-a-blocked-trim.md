# BUG-482: A Python state machine stopped trimming in silence

Date: 2027-01-02. Severity: medium. Status: fixed.

**How it showed.** In a review of [BUG-315](bug-315-a-trim-behind-a-snapshot-passed-groups.md), a machine with `trim=True` said nothing through 90 s of a split. One unreadable group would have done the same until the disks were full.

**The cause.** The SDK's warnings go to `tracing`, which nothing hears in Python.

**The fix.** A machine keeps its last warning about a trim or a save. Python logs that to the logger `sennit` as the next call begins.

**The test.** `test_a_machine_that_cannot_trim_in_the_background_logs_why`, which failed before the fix.

**The cost.** None.
