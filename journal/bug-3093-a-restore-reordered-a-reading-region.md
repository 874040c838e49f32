# BUG-3093: a restore reordered a region that only read

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** In an independent test of restores, two regions appended to a shard in a split, and a third only read. Long afterwards, with every bucket said to have everything, the cluster was restored from the first one's.
In the third, 38 of 40 offsets then held other records.

**The cause.** That region's epochs had only admissions. No region admits or uploads such epochs while it is idle, and the last is never closed. The restore therefore admitted all of those entries together.

**The fix.** A region that has admitted entries of two origins since its own last entry counts its epoch as having one, after 500 ms (`region/epoch/order_marks.rs`). The others then admit and upload it, and count it as lag until they have.
One origin's entries have the same order however they are admitted.

**The cost.** Among three regions or more, up to two more epochs a second in a region that appends nothing.

**The test.** `a_restore_keeps_the_order_of_a_region_that_only_reads`. Mutant 3093.
