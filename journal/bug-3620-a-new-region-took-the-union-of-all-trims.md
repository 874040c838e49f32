# BUG-3620: a new region took the union of all regions' trims

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** In an independent test of snapshots, two regions each trimmed behind their own snapshot, and neither covered the other. A third region was added, and could use neither. Retiring the first two then lost acknowledged entries.

**The cause.** A new region copied each stream from one source, and took over the tombstones in it if that was the origin. Another region might still have those entries.

**The fix.** On meeting such a tombstone, a gateway pulls the stream from every living region, and mends each record with the others (`repair/patchwork.rs`). It takes over only a trim of entries that none has.
That replaces the comparison of survivors' cutoffs, and so ends what was left of BUG-2651.

**The cost.** History with tombstones crosses once from each region. A new region waits for an older one that is out of reach before it gives up an entry, even if the origin answers.
Whole records that a living origin's `retain_age` or `retain_bytes` has dropped are still not fetched from elsewhere.

**The tests.** `a_new_region_gets_from_a_third_a_shard_that_its_origin_has_trimmed` and `a_new_region_joins_survivors_copies_that_lack_different_shards`. Mutants 2700 and 3620.

**A second fix.** An independent test of the first found that a new region did not wait for one that had joined after the trim, though that can now have the entries. It waits for all of its elders. Only that test's script shows this.
