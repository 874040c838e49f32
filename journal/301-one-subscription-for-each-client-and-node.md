# One subscription for each client and node

2027-01-08. Status: **in use**. Code: `wire/src/{subscription,fan_out}.rs`, `protocol/src/serve/subscriptions/`, `client/src/machine/subscriptions/`.

**The problem.** Every cursor had pages and renewals of its own. Two hundred tails caused 280,000 pages a second, of under three entries each.

| Option | Why not, or why |
|---|---|
| Budget [turns](96-tails-share-a-budget-of-writes.md) by pages | A prototype cut the pages to a quarter, and left delivery's p99 at 83 ms. |
| A session that replaces `Read` | It would have to repeat all that a read knows of trims, damage, rollbacks and other holders. |
| At each subscriber's turn, look for its shards in the new records | Thousands of quiet clients would each cost a search every interval. |
| **A session that only saves work, fed as each record is published** | One lookup for each chunk. Anything irregular ends the stream, and its readers go on with `Read`. |

**Joining needs no seek.** All of a node's subscribers are at the same record. A cursor reads for itself until it has passed the record at which its shards were added, in the same generation. Its first shared page may
repeat entries: those at or below its watermark are filtered, and the merge drops the rest as equal stamps.

**Watermarks come with entries, or while a reader watches.** Sent every interval, they would make a quiet tail cost 250 messages a second, where it now costs one keep-alive in 2 s.

**Measured** on a quiet 32-core machine, in three regions, with runs of 6 s. Only this change differs. Two figures are two runs.

| Readers | Appends a second | Server cores | Readers' cores | Their p99, ms | Append p99 |
|---|--:|--:|--:|--:|--:|
| One wide tail a region | 45,000 | 4.2 | 0.3 | 19 | 8.7 |
| And 200 tails of 32 shards, a client each | 45,000 | 7.3 → 5.3, 5.4 | 3.4 → 2.9, 3.0 | 108 → 40, 41 | 16 → 11, 11 |
| The same on 4 clients | 45,000 | 6.2 → 4.2 | 3.5 → 2.6 | 156 → 23 | 47 → 9 |
| 5,000 tails of one shard in each region, on 50 clients | 300,000 | 14.1 → 9.5 (6.7 without them) | 8.0 → 5.6 | 483 → 122 | 85 → 35 (18) |
| Three wide tails a region | 1,000,000 | 10.0, 10.6 → 10.5, 10.2 | 2.0 → 1.7 | 36, 37 → 31, 29 | 11, 12 → 14, 12 |

So it saves the servers nothing measurable in the main job, where it had been expected to.

## What failed

- **A window that counted all of the client's pages.** Replays raised it, so a 1 MiB entry went into an update on a slow link, and every reader's watermarks waited behind it for 400 ms. It counts only updates now.
  The first guess at that fault was that the node had yet to hear of an admission. Telling it changed nothing, and was removed.
- **A lost wake-up.** A reader is woken by the first chunk to gather, and chunks that it had already read for itself stayed gathered.
- **Renewals had hidden a race in groups.** They woke a member every 50 ms. Without them it dropped its work only as it sent a heartbeat, could not write its plan, and took new work first.
- **Skipping merges and exchanges that have no news** showed no gain on a noisy machine: 0.69 cores before and 0.78 after, for 2,000 narrow tails. Their profile is flat, and looks like cache misses. It is still in.
- **Spread subscribers counted as their lane's load.** The runs above with many clients had 2 to 10 changes of head, perhaps for that reason. They no longer count, which has not been measured by itself.
