# BUG-3094: `retain_bytes` counted an atomic or keyed entry several times

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** In an independent test of retention, 16 MiB kept 5.4 MiB of entries that had three shards each, though the manual counts every entry once. Entries with idempotency keys lost about half.

**The cause.** A stream's size was that of its records. Those have an atomic entry once for each shard, and once more in its coordinator's decision.

**The fix.** Each record's header has a running total of its stream's bytes without those copies, and retention goes by the lesser of that and what is stored. The total travels with the records, so it holds for copies in other
regions, in packs and in the bucket. Like the fence, it follows a flag in the count of entries, since a header cannot gain a field. A stream has none until its first such copy.

**The cost.** A region with many atomic or keyed appends keeps more, and needs disk for every copy. Its records grow by about 12 bytes. Entries from before the upgrade are counted as they were.

**The test.** `retain_bytes_counts_an_atomic_or_keyed_entry_once`. Mutant 3094.
