# 885: What compaction costs, and what appends wait behind

2027-01-10. Status: in use. Code: `crates/storage/src/store/compaction.rs` and `format/index.rs`. The trace and its script are in the commits "apparatus: a trace of the disk's calls, and switches for compaction" and after.

**The problem.** On ext4 with JSON that was kept for 50 s, append p99 was 63 ms at 224,000 a second, and compaction took more CPU than the appends ([773](773-the-long-runs.md)).

**The answer.** That compaction was not worth doing: it rewrote every byte to save two thirds of it for half a minute. Without it p99 is 11 ms against 19, on 5.2 cores against 9.0.
**A log that is kept for long must still be compacted, and then still misses the target of 15.**

## What compaction does

Every call of the disk was traced, in the main job with JSON at 224,000 a second, `retain_age = "30s"` and `compact_after = "10s"`. Nine nodes shared one virtual disk, whose ext4 has no journal and is mounted with `discard`.
These are single runs of 45 s on 32 cores. The host withheld 0.8 cores in the first and third, and 0.05 in the second, which flatters it. This disk was never as slow as 773's.

| | As it was | **Now** | As it was, but with packs synced each 512 KiB, and sources read at 100 MB/s |
|---|--:|--:|--:|
| Append p99, ms | 19.1 | **11.3** | 20.5 |
| The worst second of each five, after the first | 14 to 27 | 10 to 13 | 12 to 29 |
| Servers' cores | 9.0 | **5.2** | 8.7 |
| A batch's write and fsync, p50 and p99 | 1.3, 4.9 | 0.8, 1.9 | 1.0, 4.6 |
| Batches over 8 ms, of about 200,000 | 147 | 13 | 123 |
| Calls that read segments, a second | 14,800 | 54 | |
| MB/s: the log; read for compaction; packs | 315; 468; 83 | | |
| Fsyncs of packs, a second | 941 | | 152 |

Each segment is read twice, the second time from the page cache. Its chunks are expanded, bundled, compressed with zstd, and decompressed again as a check. A pack is about a third of its segment.
In a profile at 60,000 a second, zstd was about a quarter of the thread, and the kernel 27%. The rest is flat, so no one change would halve it.

## The rule

A segment is compacted if the bytes freed, times the time that it has left, come to its records' size for ten minutes. That is 30 times `compact_after`, so it shrinks with that in tests.
The time left follows from `retain_age`, or from how fast the log has grown toward `retain_bytes` since the segment was rolled.

| Case | What happens |
|---|---|
| A quiet log, which is nearly all padding | It is compacted as before, since its records cost little to write. |
| JSON | It is compacted if it has about a quarter of an hour left. |
| No retention, a topic's cutoffs, a purge, a disk over half full, a store over `retain_bytes`, or a crowded cache of the bucket | As before |
| Retention is late, as in a split | A segment is expected to stay for as long again as it is overdue, so it is compacted in the end. |

Ten minutes is a judgment. A core frees about 40 MB a second, so if it costs what 300 GB of disk do, the break-even is nearer two hours. We stayed well short of that, since a small disk cannot grow.
The price is disk: with retention of minutes, JSON takes about three times what it did, which is still within `retain_bytes`.
It stays flat: three nodes at 100,000 a second, retaining 10 s, held 613 to 674 MB for 25 s, and no pack.

A first version estimated one lifetime for the store, from all that it held. By reading, that never compacts a full log that has gone idle, since the estimate ages along with its segments.

## Two smaller changes

**An index is written in parts of 256 KiB, each synced.** It was one burst of some megabytes, on every replica at once. The runs above do not show this by itself.
A small program does: six writers each synced 64 KiB every 4 ms, while six others did the following. These are three rounds on a busy machine. A fourth, straight after the files were filled, had a p99 of 66 with nothing beside it.

| Beside the log | Its p99, ms |
|---|---|
| Nothing | 1.1, 0.8, 0.9 |
| 8 MiB written at once, and synced | 4.7, 3.6, 5.4 |
| The same in parts of 256 KiB | 2.7, 1.0, 1.9 |
| In parts of 64 KiB, as packs are | 1.3, 1.6, 1.2 |
| Reading 64 MiB in steps of 128 KiB | 3.3, 3.6, 2.7 |
| Freeing 48 MiB in steps of 4 MiB | 4.0, 2.7, 2.9 |
| In steps of 1 MiB, which took 100 ms against 70 | 1.4, 1.4, 1.6 |

**A segment of large records is sampled in fewer places.** A sample is of whole records, which grow to megabytes when a node is behind. In a profile of an overloaded `full-load`, the background thread took 19% of the servers' CPU, mostly in zstd on random bytes, and hardly wrote.
We infer that this was sampling. Records of 1 MB in a segment of 16 now cost one sample, and cost eight. The pacer is also charged what a sample really reads. The overload was not run again.

## What was tried and left out

**Freeing in steps of 1 MiB, and not 4,** won in the small program, and could not be shown to in the main job. With the old rule, one run had a p99 of 33.5: 12 to 15 in most seconds, and up to 135 for 15 s.
The worst of those seconds had little freeing, so the disk itself may have slowed, but that run had no control. A step took 1.9 ms against 3.2, so freeing was slower too.

## What stands in the way

- **Compaction costs about 2 µs for each entry on each replica,** which is 3.8 cores here, and doubles a batch's p99 while it runs.
- **Freeing files.** Of the slow batches, 57% overlapped a step of freeing, which took 5% of the time. A segment is recycled, but a pack is truncated, and this filesystem discards its blocks at once.
- **Copies** still share the log's batches ([702](702-copies-keep-their-fair-share.md)), and nothing here changes that.
- **At 461,000 a second, with no compaction, p99 was 250** over 100 s on another VM ([871](871-the-figures-of-0.7.md)). That run had no trace.
- A journal's cost is still unmeasured, and so is a run of five minutes, in which this kind of disk slows down ([660](660-the-real-disk.md)).

## Wrong guesses

- That a pack's many small fsyncs, or the burst in which a source is read, held appends up. A sixth of the fsyncs and a paced read gained nothing.
- That compaction was redundant now that heads compress. At this rate most chunks are too small for LZ4, and a pack still saves two thirds.
