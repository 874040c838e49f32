# 940: What it costs to keep history

2027-01-10. Status: in use. **The goal was missed.** Code: [`compact.rs`](../crates/storage/src/job/compact.rs), [`format/pack`](../crates/storage/src/format/pack) and [`join.rs`](../crates/wire/src/join.rs).
To repeat: `testing/scenes/keeping.py`. The two smaller programs are in the commit "apparatus: time compaction of a real folder, and codecs on its frames", and those after it.

**The problem.** At 461,000 JSON entries a second, nine nodes took 9.9 cores if they kept their history, and 5.3 if retention took it at once ([885](885-what-appends-wait-behind.md) has the same at half the rate).
The goal was a quarter more, which allows 320 ns for each entry on each replica, with disks at most a quarter larger.

**The answer.** Compaction takes about 43% less CPU, for 2% more disk. History still costs 60 to 120% more cores. It had cost more than we thought.

**Two fixed seeds fail since,** each with a disk of 1 MiB that stays full. BUG-6208 says why the faster level was kept.

## Where the time went

A real node's folder was copied under load, and compacted on one thread. The load was one region of the main job, at 154,000 a second: 250 entries in a record, and five in a chunk.
The machine was very busy, and times wander by a tenth or more, so programs ran in turn, and only figures in one row compare. This table is pieced together from profiles on tmpfs, and is rough.

| ns for each entry | Before | After | The least that it could be |
|---|--:|--:|---|
| zstd, compressing | 650 | 490 | 470, by the table of codecs below |
| zstd, decompressing as a check | 330 | 0 | 0 |
| Our own code: parsing, expanding, bundling and sorting | 370 | 240 | 60, which is LZ4's expansion |
| Copies and allocation | 200 | 150 | About 30 |
| The kernel | 230 | 140 | About 70: one copy in, and one out |
| Checksums | 70 | 30 | 20 |
| **All** | **1,850** | **1,050** | **650** |

The thread computes all the time. On ext4 the kernel took 400 ns more, for the page cache, the device and fsyncs.

## Each change by itself

| ns for each entry, the median of three or five | Before | After |
|---|--:|--:|
| A frame is checked before it is compressed, and is not decompressed | 1,844 | 1,534 |
| A chunk is expanded as its frame is written, and not into a new record first | 1,534 | 1,426 |
| A record is read once. A step had read by the stored size, and stopped by the plain one. The read ahead copies nothing. | 1,321 | 1,220 |
| A join encodes only each chunk's first entry again | 1,220 | 1,172 |
| The same, for entries of 64 bytes, which are all bundled | 896 | 709 |
| Level -3 with Huffman codes, for level 1 | 1,185 | 1,097 |
| zstd writes straight into the output | 1,097 | 1,058 |

A pack is also synced each 128 KiB, and not each 64. That was not timed alone. The test of what the log waits behind allows 256 KiB, which parts of that size would exceed.

## The whole cluster

`keeping.py --seconds 16` ran on a quiet 32-core machine, on tmpfs, three times for each program in turn. No run had a violation. "After" synced each 256 KiB.

| At 461,000 a second | Before | After |
|---|---|---|
| Cores, with no history | 5.27, 5.56, 5.51 | 5.19, 5.56, 5.16 |
| Cores, with it | 12.2, 12.5, 12.4 | 9.9, 11.0, 11.4 |
| So history costs | 132%, 125%, 125% | **91%, 98%, 120%** |
| Cores of the threads that compact | 6.2, 5.7, 6.2 | 4.4, 4.8, 5.0 |
| GiB of packs that they had written by the end | 3.7, 3.1, 3.6 | 5.1, 5.0, 4.9 |
| GiB of segments that were left | 5.8, 7.5, 6.4 | 4.1, 4.1, 4.2 |
| Append p99, ms | 8.5, 13.6, 9.0 | 8.0, 8.7, 11.8 |
| Cores that the host withheld | 0, 0.9, 0.1 | 0, 0.1, 0.5 |

The old program fell behind, so the third row flatters it. For each byte of packs, its threads took 1.9 times as long. The new one ended with the same backlog each time, which is about the six seconds that a segment waits.
The 9.9 cores that began this were probably not a steady state either.

The final code ran in the same way with all nine nodes on one ext4 disk, and with nothing withheld. The old program was behind here too, and far behind in its third run.

| At 200,000 a second, on a disk | Before | After |
|---|---|---|
| Cores, with no history | 4.86, 5.29, 4.94 | 4.90, 5.20, 4.58 |
| Cores, with it | 9.53, 9.54, 7.44 | 8.55, 8.23, 8.10 |
| So history costs | 96%, 80%, 51% | **74%, 58%, 77%** |
| GiB of packs that they had written by the end | 1.8, 1.6, 1.2 | 2.1, 2.2, 2.1 |
| Append p99, ms. With no history it is 10 to 11. | 14.2, 18.3, 127 | 17.3, 15.2, 16.5 |

## Other loads

Each is a real folder, on one thread, as the median of three or five. Random bytes are compacted only for their padding, so at a light load.

| Folder | ns for each entry | Bytes that it keeps | ms to read all shards | A warm shard | The coldest |
|---|---|---|---|---|---|
| The main job | 1,794 → 1,011 | 68.9 → 70.2 | 783 → 751 | 47 → 39 | 37 → 25 |
| The same on ext4 | 2,206 → 1,198 | | | | |
| 3,000 a second | 3,423 → 1,924 | 75.3 → 76.3 | | | |
| 600,000 a second | 1,371 → 824 | 66.8 → 67.8 | | | |
| 4 shards | 1,354 → 734 | 61.7 → 60.6 | 365 → 356 | | 75 → 74 |
| 30,000 shards | 2,386 → 1,387 | 73.1 → 74.8 | 654 → 612 | 42 → 24 | 3.6 → 3.3 |
| Entries of 64 bytes | 1,111 → 596 | 43.3 → 45.1 | **188 → 244** | 11.4 → 10.8 | 18 → 12 |
| Entries of 10,000 bytes | 46,761 → 28,308 | 1,113 → 1,095 | 496 → 500 | 10.8 → 11.0 | 4.0 → 3.7 |
| Random bytes, 10,000 a second | 2,756 → 1,832 | 221 → 222 | 39 → 42 | 2.3 → 2.1 | 2.6 → 1.8 |
| Kafka's Java producer, 100,000 a second | 1,315 → 824 | 53.2 → 53.1 | | | |
| Three regions, 10 a second, one run | 112,000 → 84,000 | 132 → 135 | | | |

Reads are the store's CPU time. Narrow ones gained because they now put together only the chunks that they want, which by itself took the coldest shard from 42 to 33.
**Wide reads of the entries of 64 bytes lost 30 ns an entry.** Those are over half random. zstd takes 15 ns longer to decompress them at the new level, and the new checksum is probably most of the rest.

## The codecs

These are the frames of the same records, with four kinds of payload of about 200 bytes. Each cell has the bytes that an entry keeps, and the ns to compress it. A segment has 128 bytes for each of the benchmark's.

| | The benchmark's JSON | Orders, as in [102](102-packs.md) | Kafka's benchmark, which has hex | Prose |
|---|---|---|---|---|
| Level 1, as it was | 61.5, 617 | 30.1, 535 | 55.8, 777 | 100, 1,296 |
| **Level -3, matches of 6, Huffman codes** | 62.3, 464 | 31.4, 419 | 56.2, 540 | 114, 890 |
| The same with matches of 7 | 62.3, 465 | 31.5, 425 | 56.1, 539 | 117, 767 |
| That in frames of 32 KiB | 61.2, 414 | 30.3, 380 | 55.3, 494 | 116, 733 |
| Level -5 | 68.2, 459 | 34.7, 440 | 62.5, 528 | 120, 670 |
| Level -3 with no Huffman codes | 70.4, 316 | 45.1, 315 | 94.5, 366 | 179, 473 |
| LZ4 over the frame, in another run | 80.1, 305 | 53.8, 250 | 105, 373 | |
| The heads' LZ4 chunks, and level -3 with Huffman codes over those | 75.0, 323 | 45.7, 287 | 76.0, 387 | 124, 497 |
| The same with none | 82.6, 152 | 57.4, 148 | 109, 171 | 163, 207 |
| The heads' chunks as they are, so that compaction only moves bytes | 108, 0 | 84.6, 0 | 125, 0 | 170, 0 |

Every row that is much cheaper keeps over a quarter more of two payloads in four, at least.

| Not built | Why |
|---|---|
| Heads compress in larger chunks | A chunk is one shard's entries of one batch, so it grows only if appends wait longer. And LZ4 over a whole frame still keeps 1.3 to 1.9 times as much. |
| Dropping Huffman codes where a sample shows that they gain little | It would save 150 ns for 13% more disk, but only on the benchmark's JSON, of which a sixth is random bytes. It does nothing for the other three. |
| Frames of 32 KiB | A cold shard's reader would decompress twice as much. |
| A dictionary | It would hold users' bytes, which an erasure must remove. Readers would need it too, if heads used it. |
| One replica compresses for its region, and sends its pack | Replicas cut their segments in different places, hold different lanes, and sweep at different times. It needs a new protocol, and a receiver that trusts or checks what it gets. |

## What stands in the way

**zstd alone takes 470 ns, and the goal allows 320 for everything.** That holds for each setting that keeps the disks within a quarter for every payload. Moving bytes would be cheap enough, and keeps 1.7 to 2.8 times as much.
So no work on one node's code can reach the goal. Compressing once for each region would still leave about 500 ns, by the first table, if receivers' work were a quarter of the sender's. Once for the cluster would be near it.

## What it costs, and what it touches

- **A fault in the compressor is found later.** Reading each block back would stop a node before it deleted the originals. Now each frame's layout is checked, before it is compressed, and zstd's own checksum of the plain bytes is stored.
  So such a fault is damage, which a read or the scrubber finds, and peers repair. A lone replica would lose the block. Debug builds, and so the simulator, still read everything back. The bucket's objects had neither check, and gain both.
- **The format is the same.** A section gains zstd's four bytes, which every release's decoder verifies. All recordings open.
- Packs and objects of JSON are 1 to 5% larger, and those of prose 14%.
- Trims, cutoffs and erasures are applied to expanded records, as before. Raises, growth, restores, overrules, new regions and quotas see the same records, since a test holds both shortcuts to the bytes of the plain way.

## A test that the new layout broke

`two_bad_sectors_or_scattered_bytes_cost_no_whole_block` flips 15 bytes. With frames a few hundred bytes longer, the last fell in the parity's Q, in the column of another. The parity took each column to have one bad byte, and gave the block up.
The test stays as it was. Such a byte is now mended from P alone, in whichever stripe gives its sector the right checksum.

## Wrong guesses

- That bundling was the largest cost after zstd, as its code suggests. At this load most records are too large to be bundled.
- That a faster level would be much faster. On JSON it gains nothing below -3, since each frame's Huffman and FSE tables cost the same, and there are more literals to code.
- That the busy machine was 1.7 times slower than a quiet one, since compaction took 1.85 µs here, and 9.9 cores implied 1.1. On the quiet one it took about 2.
