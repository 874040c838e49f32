# 940: What it costs to keep history

2027-01-10. Status: in use. **The goal was missed.** Code: [`compact.rs`](../crates/storage/src/job/compact.rs), [`format/pack`](../crates/storage/src/format/pack) and [`join.rs`](../crates/wire/src/join.rs).
To repeat: `testing/scenes/keeping.py`. The two smaller programs are in the commit "apparatus: time compaction of a real folder, and codecs on its frames", and those after it.

**The problem.** At 461,000 JSON entries a second, nine nodes took 9.9 cores if they kept their history, and 5.3 if retention took it at once ([885](885-what-appends-wait-behind.md) has the same at half the rate).
That is 1.1 µs for each entry on each replica. The goal was a quarter more, which allows 0.32 µs, or 29% of what it took, with disks at most a quarter larger.

## Where the time went

A real node's folder was copied under load, and compacted on one thread. The load was one region of the main job, at 154,000 a second: 250 entries in a record, and five in a chunk.
The machine was very busy, and its times are about 1.7 times a quiet one's, and wander by a tenth. So compare only within a row. Shares are of a profile on tmpfs, and are rough.

| ns for each entry | Before | After | The least that it could be |
|---|--:|--:|---|
| zstd, compressing | 650 | 490 | 470, by the table of codecs below |
| zstd, decompressing as a check | 330 | 0 | 0 |
| Our own code: parsing, expanding, bundling and sorting | 370 | 240 | 60, which is LZ4's expansion |
| Copies and allocation | 200 | 150 | About 30 |
| The kernel | 230 | 140 | About 70: one copy in, and one out |
| Checksums | 70 | 30 | 20 |
| **All** | **1,850** | **1,050** | **650** |

The thread computes all the time. On ext4 the kernel took 400 ns more, for the page cache, the device and fsyncs. The goal is 540 in these units.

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

**zstd alone takes 470 of the 540 ns that the goal allows,** on each replica, at any setting that keeps the disks within a quarter. Only the last row above gets under that, by dividing it by three.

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
- That a faster level would be much faster. Below -3 it gains nothing, since building Huffman and FSE tables for each frame costs the same, and there are more literals to code.
