# BUG-3930: a repair refused a copy for ever, for tombstones that hid nothing

2027-01-09. Severity: critical (entries stayed lost). Status: **fixed**.

**How it showed.** Seed 96001339 of the simulator. A region had accepted five losses in its bucket, and mended three from other regions' trimmed copies. It was sent the other two again and again, and took neither.
So their shards stayed unreadable there, even those that nobody had trimmed. It has not been tried on real processes.

**The cause.** A copy is a bundle, which may go on beyond the loss. Its tombstones there had to be exactly the region's own. But two regions that have mended the same losses need not have the same ones:
compaction joins a shard's tombstones into its last, in a region that has a trim of its own. `has_no_more` was suspected first, wrongly.

**The fix.** Such a tombstone is taken if the region has one for that shard that is no earlier. Any reader that would be given the first is given the second already.

**What was tried and dropped.** Mending could also keep the region's whole entries between two of its tombstones. They would be in one bundle with the later tombstone, so no reader could be given them.

**The test.** `a_copy_with_other_tombstones_than_the_regions_own_repairs_an_earlier_loss`, which stalls without the fix, as the seed does. Mutant 3930.
