# Packs are blocks of one stream, sorted by shard and compressed

2027-01-01. Status: current. Code: `crates/storage/src/format/pack`, `job/compact.rs`, `job/read_packed.rs`.
To repeat: the commands at the top of `testing/lab/examples/history.rs` and `crates/storage/examples/compaction.rs`.

In 0.2 a region kept 727 times its payload at 10 appends a second, and 232 times at 200 (BUG-135). The target is 1.3 times for each
replica, and a third for JSON. With entries of 200 bytes, that leaves 60 bytes for everything else. Four things took the space:

| What | At 10 appends a second | What became of it |
|---|---|---|
| Padding to 4 KiB | Nearly all of it | A pack has none. |
| Records without entries | One in each lane of each region, for each append | They become bundles, which keep one header. |
| Admissions | 37 for each append, with three regions and 16 lanes | A delta filter takes them from 8 bytes each to under one. |
| The newest segments, zeros written ahead, and a recycled file | Up to 768 MiB, at any rate | Segments are sealed by age, and an idle store seals once more. |

## What a replica keeps

Real clusters with default settings, four nodes in a region, and 400 shards in Zipf's proportions, a minute after the last append.
One run each, since the sizes do not depend on the machine. They leave out each node's 20 MiB of ballast.

| Regions | Appends a second | For | Random bytes, times the payload | JSON orders, times the payload |
|---|---|---|---|---|
| 1 | 10 | 2 min | 1.30 | |
| 3 | 10 | 2 min | **1.46** | |
| 1 | 10 | 10 min | 1.13 | 0.29 |
| 3 | 10 | 10 min | 1.21 | **0.36** |
| 3 | 200 | 5 min | 1.10 | 0.25 |
| 3 | 2,000 | 1 min | | 0.20 |
| 1 | 20,000 | 30 s | | 0.18 |
| 1 | 500,000 | 6 s | 1.09, not compacted | |

The two in bold miss. A node has two checkpoints of 16 KiB whatever it holds, which are 0.19 in the first and 0.04 in the second.

## The layout

| Option | |
|---|---|
| Each shard's entries together, across megabytes | Not built. A page of all shards covers a range of records, so it would decompress every shard's part again for each page. |
| One large bundle for each block | Not built. Shipping, trims and pages all need places to stop that are smaller than a block. |
| **Blocks of 256 KiB in time order, each sorted by shard** | A page reads whole blocks. An index for each 8 MiB says which blocks have a shard, and a cold shard reads 16 KiB of each. |

A block keeps its rows, so reading gives back ordinary records and bundles, and nothing outside storage knows about packs.

| JSON at 20,000 a second | Frames of 4 KiB | 16 KiB | 64 KiB |
|---|---|---|---|
| zstd level 1 | 0.193 | **0.181** | 0.174 |
| Level 3 | | 0.188 | |
| Level 9 | | 0.173 | |

A paced replay or a feed may ask for less than a block, and then decompresses it up to four times. That happens only at low rates.

## 100 GB of history

One store with 48 streams, filled with entries that compress to almost nothing, so that the files fit in memory. The numbers of packs and
extents depend only on the size before compression. One run, on a busy machine.

| | |
|---|---|
| Files | 389 |
| Start-up | 13 ms |
| The process's peak memory | 8.6 MiB |
| One thread replays a lane, 6.4 GB | 1,125 MB/s |
| One thread replays a cold shard, 4.4 MB | 0.24 s |

Start-up also replays the open segment, which here was empty. Memory grows with the history, by about 50 KB for each GB.

## What builds on it

- **An object store.** A pack names its cluster and streams, and holds its own index and checksums. `format/pack` does no I/O, and takes the size
  of a block as an argument. `packed.rs` needs only `Disk::read_at`.
- **Trimming one shard.** The index has each shard's size and newest stamp in each extent, which says what a rewrite would gain.
  The place to drop its runs is `Packer::add_from`. A bundle's places must go with them, as in `Record::entries_from`.

## Wrong guesses

- That padding was the whole problem. Without it, three regions still kept 3.07 times the payload, and 1.7 of that was admissions.
- A filter that subtracted the byte one admission earlier. It lost its place as soon as an epoch needed a longer varint. The filter now works on numbers.
- That a segment of full size had been busy. One whose checkpoint alone filled it was sealed again for ever (seed 924).
- That a pack which cannot be read at start-up was never finished. A read error may pass, so such a pack is now kept.

## The layout in 0.5

```text
pack      extent…  directory (twice)       an extent is up to 8 MiB of one stream
extent    block…  shard index  table       a block is up to 256 KiB of it
block     headers  frame…                  sorted by shard; each frame is about 16 KiB, compressed with zstd
```

On a full disk, a large file is compacted from its end, with a hole punched behind each step.
