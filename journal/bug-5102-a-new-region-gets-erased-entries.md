# BUG-5102: a new region gets erased entries

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of erasure added a region after one had finished. The new region stored the erased entries and served them, until it had caught up with the order.

**Cause.** A purge replaced files, and left each stream's cache of recent records. Cutoffs stop readers, but another region is sent whole records.

**Fix.** The store blanks erased entries in every answer of whole records, from whichever cache, file or object (Z4). A purge also empties the caches of records as it finishes, so the bytes do not stay in them.
Emptying caches alone was rejected, since a block of an old object can be cached after that, while the bucket is still being purged.

**With other events.** Blanks are what the purged disk has anyway, so repairs, growth, restores and overrules see nothing new. A region that joins before the purge has begun still gets the bytes, and the erasure waits for its purge too.

**Cost.** Live traffic pays one comparison for each answer. After a purge, readers that are a little behind read the disk for a moment.

**Test.** `a_region_that_joins_after_an_erasure_never_has_its_bytes` in [`erasure.rs`](../testing/sim/tests/sim/erasure.rs), and [`keeping/a_new_region_serves_erased_entries.py`](../testing/reproductions/keeping/a_new_region_serves_erased_entries.py).
