# BUG-3094: `retain_bytes` counted an atomic or keyed entry several times

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** In an independent test of retention, 16 MiB kept 5.4 MiB of entries that had three shards each, though the manual counts every entry once. Entries with idempotency keys lost about half.

**The cause.** A stream's size was that of its records. Those have an atomic entry once for each shard, and once more in its coordinator's decision.

**A fix that failed.** Each header had a running total that counted an entry on its first shard, and retention went by the lesser of that and what was stored. An independent test broke it both ways.
A trimmed queue kept the total high, so copies counted again. And a trim of the first shard made an entry count for nothing, so disks filled. A total from the time of writing cannot know what is erased later.

**The fix.** Each extent and object is measured from what it holds, in four tallies that each count another copy (`storage/src/counted.rs`). The region sums each tally, and goes by the largest, which is never too high.
A copy's own header goes with it, since a second independent test found that those left 17% of 100-byte entries on 16 shards. Records' headers are as they were in format 6.

**The cost.** A node walks the entries of each record that it stores, which has not been timed. Indexes, packs and objects list about 15 more bytes for each extent, behind a flag in its size. Those from before the upgrade count as they did.
If trims leave different copies of different entries, the largest tally is too low. The region then keeps more entries than it must, in no more disk than they would need untrimmed.

**The tests.** `retain_bytes_counts_an_atomic_or_keyed_entry_once`, `retain_bytes_counts_an_atomic_entry_once_beside_trimmed_queues` and `retain_bytes_counts_an_atomic_entry_whichever_of_its_copies_is_left`. Mutant 3094.
