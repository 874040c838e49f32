# A trimmed copy was taken whole or not at all

2027-01-02. Severity: medium. Status: fixed. It was never released.

**How it showed.** A bucket had lost records for good, the other regions had trimmed shards in them, and an operator accepted the loss. The region then got back less than the others had.

- If two regions had each trimmed a different shard, one of those shards was "trimmed" here.
- If the other region's bundle had tombstones beyond the loss, it was refused, and every shard's readers were told "damaged".

**The cause.** A repair could not join two bundles, or cut off a bundle's end.

**The fix.** A bundle can be *mended*: entries from another copy take the place of its tombstones. The head keeps the records that each region offered in vain, and mends one with the others. If tombstones then still go beyond the loss,
it reads its own region's next records, and mends with those. So no bundle is cut, and each keeps a true header.

**The tests.** `a_repair_joins_two_regions_copies_that_lack_different_shards`, `a_repair_takes_a_part_of_a_trimmed_bundle` and `a_mended_bundle_keeps_every_entry_on_either_side_of_the_loss`, with mutants 841 and 1254.
Once partial copies served its read, the second passed with mutant 1254. It now also checks that no accepted loss is left.

Seed 71002763 then showed that those records came from another node one at a time, and the search ended first. They now come together. Seed 779 had three losses in one bundle, and the last is now repaired first. Only those seeds test this.

**The cost.** If two regions lack different shards, each 60 KiB or so takes a round of every node. No format changes.

**What is left.** If a bundle's tombstones reach into a second loss that cannot be repaired either, it is refused, and the first loss stays accepted.

**Review.** An independent review read the fix, and saw its tests fail with mutants 175, 840 and 1254. It made no new case.
