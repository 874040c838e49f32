# A trimmed copy is taken whole or not at all

2027-01-02. Severity: medium. Status: **open**.

**How it shows.** A bucket has lost records for good, the other regions have trimmed shards in them, and an operator accepts the loss. The region then gets back less than the others have. They can still be read there.

- If two regions have each trimmed a different shard, one of those shards is "trimmed" here.
- If the other region's bundle has tombstones beyond the loss, it is refused, and every shard's readers are told "damaged". That is likely when only one small object is lost.

**The cause.** A repair cannot join two bundles, or cut off a bundle's end. A bundle has the stream's state only as of its last record.

**The tests.** `open_bug_a_repair_joins_two_regions_copies_that_lack_different_shards` and `open_bug_a_repair_takes_a_part_of_a_trimmed_bundle`.

**What to try.** The directory that names a lost object has the state at its end, and a bundle could be cut there. Nobody has tried that, or a join.
