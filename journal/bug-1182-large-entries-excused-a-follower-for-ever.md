# BUG-1182: large entries on one lane let a cut link stall another

2027-01-02. Severity: high (outage). Status: fixed. It was in no release.

**How it showed.** In a review of [BUG-370](bug-370-large-entries-and-full-disks-move-lanes.md), one client appended entries of 1 MiB in turn, on links of 10 or 20 MB/s. The link from its head to another lane's head was then cut.
That other lane answered no append in the 10 s for which the test ran.

**The cause.** The controller ignored complaints of a node that said it was sending a large record, and this one always said so.

**The fix.** That excuses it only until the lane has stood still for 2 s. We first allowed one more failure timeout, which cost a healthy head its lanes at 1 MB/s.

**The test.** `large_entries_do_not_excuse_a_follower_that_another_head_cannot_hear`. Mutant 1382.

**The cost.** None. Such a lane can still wait for about 2.5 s, not the usual 0.4.

**Review.** An independent review sent entries of 1 MiB in turn on sound links of 0.5 to 5 MB/s. Lanes moved exactly as often with this limit as without it.
