# 962: A checkpoint stalls less

2027-01-10. Status: in use. Code: `state/{open_rows,paged_map}.rs` in `protocol`.

**The problem.** [717](717-busy-rows-stay-open.md) keeps busy rows decoded, and never timed the checkpoint that encodes them. A probe found 9 ms, on a busy host, for `narrow`'s 60,000 totals and for `crowd`'s 15,000 writers.
Each node made one every two seconds, and a commit needs all three replicas. So a region stood still for over 1% of the time, which is enough to set a p99.

The rows were in a hash table, and were looked up one by one in the order of their closing.

| The tables alone, with cold caches, on a busy machine | Encoding 60,000 totals, ms | 15,000 writers | Updating a total, ns | A writer |
|---|--:|--:|--:|--:|
| Before | 6.7 to 10.9 | 4.9 to 7.6 | 160 to 200 | 390 to 510 |
| The table is first scanned, to bring it into the cache | 5.5 to 5.9 | 4.2 to 4.4 | The same | The same |
| The rows lie in a queue, and the hash table has their places | 1.8 to 2.4 | 1.2 to 1.5 | 250 to 270 | 620 to 660 |
| **And a record's rows are prefetched together** | The same | The same | 200 to 240 | 520 to 600 |

We guessed that the scan would be enough, since the lookups seemed to be all cache misses. It left two thirds of the time.

| Not built | Why not |
|---|---|
| Encode on the disk's thread, from a copy | The checkpoint names its states' sizes before they are written. |
| Encode rows ahead of time, and again if they change | Nearly all change within a second. |
| Rows of a fixed width, which are only copied | It is a new format, and about three times the bytes. |

On a quiet 32-core machine, in two pairs of 5 s at the scenes' peaks. "After" also has [961](961-the-last-step-goes-at-once.md) and [963's change](963-fewer-wake-ups-for-the-fleets.md).

| | Append p99 | Local delivery p99 | Server cores |
|---|---|---|---|
| `crowd`, before | 11.8; 10.8 | 21.2; 21.1 | 6.30; 6.15 |
| With only those two | 10.9; 10.5 | 20.4; 20.5 | 6.26; 6.10 |
| After | 10.0; 10.2 | 17.5; 17.5 | 6.33; 6.43 |
| `narrow`, before | 14.1; 13.6 | 29.2; 30.2 | 11.1; 9.1 |
| After | 12.6; 12.5 | 28.5; 28.3 | 9.2; 10.8 |

**Its cost** is one more cache miss for a row that is cold: 1 to 5% of `crowd`'s CPU in those pairs. The bytes are the same as before, so nothing that reads or restores a state is touched.
