# A short read takes one page of each stream

2027-01-08. Status: **in use**. Code: `wire/src/read.rs`, `protocol/src/serve/reads/`, `client/src/machine/shared_ends.rs`, `storage/src/shard_masks.rs`.

**The problem.** A service reads from its bookmark to the end before a conditional append. At 3,000 such polls a second their p99 was 620 ms, and 5,000 fell behind for good. A poll took about
15 reads, 45 answers and 3 cancels. It named no end, so it was sent more than it delivered, in pages of 32 KiB. It queued as a replay once its *lane* was 256 KiB ahead. And after 100 ms without
the epoch lane's answer it asked every lane, just when the nodes were full.

| Change | Why |
|---|---|
| `Read::until` | The node stops at the record that closes the end's epoch, and forgets the read. So a read does not grow while it waits, and needs no cancel. |
| A first page of up to 256 KiB, and all admissions in one if the end is within 1,024 epochs | One round trip. A reader's cursors share 768 KiB, so a wide replay still starts slowly on a slow link. |
| A read is judged by its share of the lane's shards | That is a guess, so it is withdrawn once the read has been sent 1 MiB. |
| One question about a lane's clock in flight for each client | Whoever asks meanwhile shares the *next*, so every answer is to a request sent after its question. Questions that name shards are not shared: one forbidden shard would fail them all. |
| Other lanes are asked when the epoch lane's head is disconnected, or silent for 400 ms | A busy head causes no more requests. |

A poll now takes one read for each origin, one for the admissions, and two `End`s. The script `reads_from_bookmarks_take_one_page_…` counts them.

**Measured** on a quiet 32-core machine, in three regions at 300,000 appends a second, one run of 6 s each. The five changes were measured only together, and with the fixed interval and
[subscriptions](301-one-subscription-for-each-client-and-node.md). In an earlier prototype, judging by own bytes alone took a p99 of 1 to 2 s to 83 to 288 ms, and an end with whole pages alone to 69 to 311.

| Polls a second | Shards | p50 and p99, ms | Append p99 | Server cores |
|---|--:|--:|--:|--:|
| 3,000, a client each | 400 | 9, 27 | 15 | 9.9 |
| 5,000 on 20 clients | 20,000 | 35, 91 | 35 | 8.2 |
| None | 20,000 | | 18 | 6.7 |

**A wrong guess** was that small polls would be the cheap ones. Each still looked in about 1,000 records, at several cache misses each, and that search was the engine's largest cost. So each block of 64 cached
records gets a mask for each hash of a shard, when a narrow read first passes through it. The figures above are without that, and its gain has not been measured.
