# 890: Where the time of Kafka's port goes

2027-01-10. Status: measured. Code: b9f7600f, beside 0.5.0 (8e52cd6e).

**The problem.** Kafka's port took 120,000 records a core in one run, where 0.5.0 took 150,000 ([773](773-the-long-runs.md)). The suspects were LZ4 at the head, quotas, fair turns and the lookups of configs.

**A third of that figure is compaction, which comes in bursts.** With it, the two releases cost about the same. Without it, this one costs 4 to 12% more.

## Producing

Two of Kafka's Java producers sent 200,000 records a second to 12 partitions for 54 s, on ext4. They shared four cores of a busy machine with the three nodes, so these costs are far above a quiet machine's.
The builds were optimised, without LTO. These are µs of CPU for each record, over all nodes, in stretches of 6 s.

| Threads | 0.5.0 | Now |
|---|---|---|
| The protocol's | 3.5 to 4.2 | 3.3 to 4.4 |
| The broker's | 2.0 to 2.3 | 2.1 to 2.9 |
| The log's | 1.1 to 1.2 | 0.9 to 1.3 |
| **All, before compaction begins** | 6.7, 7.1, 7.8 | 7.3, 8.7, 8.5, 7.8 |
| Compaction, from when it begins | 1.6, 4.5, 4.7, 4.7, 4.6 | 1.4, 6.7, 1.3, 5.2 |
| **All, after its first stretch** | 12.0, 12.1, 11.9, 12.0 | 13.2, 8.9, 12.9 |

A second pair ran in the other order, when the cores were quieter. Both fell behind for a while late in the run, probably for other work on the disk, and the stretch in which one took far fewer records is left out.

| All threads | 0.5.0 | Now |
|---|---|---|
| Before compaction begins | 5.3, 4.4, 4.3, 4.6 | 5.1, 5.0, 4.9, 4.6, 4.6 |
| After its first stretch | 6.9, 6.4, 6.4, 6.4 | 6.5, 6.7, 6.3 |

In both pairs the difference is the broker's thread, which takes a fifth more. The digest below is a part of that, and the rest is spread too thin to name.

Since the head compresses, a segment holds 1.7 times the records. So compaction begins later, and then works on one segment and rests. A run of 8 s can meet almost none of it, or half as much again as its share.
That this is why 773 had 120,000 is an inference, since that run did not record its threads. `brokers.py` now gives the figure without compaction too.

| Suspect | Share of a profile from before compaction |
|---|---|
| LZ4 at the head | 4.7%. The protocol's threads cost no more in all, since they move half the bytes. |
| The digest of an idempotent batch, which takes a CRC of each record | About 1.5% |
| Quotas, fair turns and the lookups of configs | None is among the 60 costliest modules, the last of which has 0.2%. |
| The kernel | 38%, most of it in sleeping, waking and sockets |

In each interval of 4 ms a node's protocol thread wakes six times, and its broker four. No function of ours but LZ4's has 1%.

## What stands in the way

- **Compaction adds half again to the cost of these records,** since each replica expands the records, compresses them with Zstandard, and checks the result.
  Kafka keeps them as they came. Twice its 80,000 allows 6.3 µs for both. One replica could compress for all. Or LZ4's chunks could be left as they are, but they take 2.4 times the disk of a pack. Neither was built.
- **A broker wakes for each request,** though the request then waits for its barrier's turn. To read only just before that would save perhaps a tenth of the rest, by the count of wake-ups. But the thread also serves consumers and receipts. Not built.

## Replaying

A replay has not regressed: 0.5.0 gave 0.5 million a core, and 773 has 1.0. Here it gave 0.80 to 0.88 in three runs, from tmpfs.

| Work | Share |
|---|--:|
| The kernel: the disk's reads, two sockets, and wake-ups | 29% |
| The protocol's, the connections' and the disk's threads, beyond that | 21% |
| The broker's thread, beyond that | 50% |
| Of which, expanding LZ4 | 7% |
| Of which, encoding Kafka's records | 8% |

The rest of the broker's half is the SDK's reader, which gives each entry an allocation and two reference counts, and merges it. No function but LZ4's has 3%.
Kafka's whole cost is a fifth of ours, which is less than our kernel's share. So nothing short of sending stored batches as they are would match it, as [400](400-a-kafka-replay-in-large-pages.md) found.
To decode each entry's metadata only once would save about 3%, and was not built.
