# BUG-3348: a drain gave up the only copy of acknowledged entries

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** In an independent test of failing buckets, three nodes had evicted some records, and a fourth with a larger disk had not. The bucket lost them. `admin drain` of the fourth said at once that it held nothing that was needed,
and after `forget` a read got 0 of 500 entries.

**The cause.** A node that has ever evicted a range counts as a copy of it. So the draining node saw three other copies, and never looked in the bucket.

**The fix.** If a range has too few copies on other disks, a draining node is needed until it has read that range in the bucket itself, as it must before it evicts (O2). A loss that it finds is uploaded again from its disk.

**The cost.** A drain downloads what its node holds and others have evicted, and so waits for a bucket that is down.

**The test.** `a_drained_node_is_needed_until_it_has_read_its_records_in_the_bucket`. Mutant 3348.
It once failed under another salt by its own fault: it damaged an abandoned upload, and the bucket had lost nothing. It now damages every object with the first record, and checks that the loss was found.
