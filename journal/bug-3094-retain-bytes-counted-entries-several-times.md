# BUG-3094: `retain_bytes` counted an atomic or keyed entry several times

2027-01-09. Severity: critical. Status: **partly fixed**.

**Kind.** Outages and stalls.

**What happens.** `retain_bytes` does not count an atomic entry whose first shard is trimmed, so disks can fill with its other copies.

**How to avoid it.** Set `retain_age` too, or trim all of its shards.

**Kind.** Lost data and wrong answers.

**What happens.** Beside a shard that is trimmed often, `retain_bytes` still counts each copy of an atomic entry, and so keeps less than it should.

**How to avoid it.** Allow for each copy in `retain_bytes`.

**How it showed.** In an independent test of retention, 16 MiB kept 5.4 MiB of entries that had three shards each, though the manual counts every entry once. Entries with idempotency keys lost about half.

**The cause.** A stream's size was that of its records. Those have an atomic entry once for each shard, and once more in its coordinator's decision.

**The fix.** Each record's header has a running total of its stream's bytes without those copies, and retention goes by the lesser of that and what is stored. The total travels with the records, so it holds for copies in other
regions, in packs and in the bucket. Like the fence, it follows a flag in the count of entries, since a header cannot gain a field. A stream has none until its first such copy.

**The cost.** A region with many atomic or keyed appends keeps more, and needs disk for every copy. Its records grow by about 12 bytes. Entries from before the upgrade are counted as they were.

**The test.** `retain_bytes_counts_an_atomic_or_keyed_entry_once`. Mutant 3094.

**What an independent test of the fix found.** `store/retention.rs` takes the lesser of a stream's counted and stored bytes, and an entry is counted on its first shard's lane. So a trim of that shard makes it count for nothing, which is a regression. The fix stays, since the old bug deleted entries early. See its scripts in `testing/reproductions`.
