# BUG-600: State machines that lived briefly never trimmed

Date: 2027-01-02. Severity: medium (disks fill). Status: fixed. It came with the fix of [BUG-315](bug-315-a-trim-behind-a-snapshot-passed-groups.md), and was in no release.

**How it showed.** CI failed: the ledger's test on real processes ended with "nothing was trimmed". On a busy machine that happened in 2 of 8 runs. Its workers are killed after about eight transfers each.

**The cause.** A trim appends its floor record, and then waits for a round trip to every region. If its replica died meanwhile, the trim was lost. The next replica saw the raised floor, and took the trim for done.
So replicas that lived for less than a round trip never trimmed, and those that lived a little longer trimmed by luck.

**The fix.** A replica that trims begins by finishing a recent trim of its region, in the background. It takes the oldest floor record that is no older than the client's timeout, and goes to the floor before that record.
It waits for every region by way of that record, and stops at every group, as the first replica would have. So S3 holds as it is worded. The ledger's test is unchanged.

**The tests.** `replicas_that_live_for_less_than_a_round_trip_still_trim` left 40 of 40 entries before the fix. `a_replica_that_finishes_anothers_trim_passes_no_group_that_began_in_the_split` and
`a_replica_finishes_no_trim_that_began_over_a_timeout_ago` hold its bounds. Mutants 800 and 801. The ledger's test then passed 16 of 16 runs, at a load average of about 100.

**The cost.** Each opening of such a replica reads up to 64 small records, and may repeat a trim that was done. A trim can now end up to two timeouts after its record, and not one.
A group that is created in that time, in a region that is cut off, fares as any that is created while a trim runs.

**What is left.** A replica that lives for less than a few local requests still trims nothing. One whose clock is more than a timeout from the nodes' may finish no other's trim.

**Review.** An independent review found that a replica with a slow clock finished a trim of any age ([BUG-623](bug-623-a-slow-clock-finished-an-old-trim.md), fixed). By reading, it found no way past a group
that the region has heard of, nor past the floor before the record.
