# 710: Compress once, at the head

2027-01-10. Status: in use. Code: [`compression.rs`](../crates/wire/src/compression.rs), [`chunk.rs`](../crates/wire/src/chunk.rs) and the SDK's [`page.rs`](../crates/client/src/machine/page.rs).

## The problem

Near the limit, most of the servers' time goes on bytes: nine writes to a log, the sockets between them, and checksums. Text paid all of that in full, and was then compressed again for each link between regions.
A prototype that compressed at the head took 10.6 cores against 15.2 for JSON at 3M appends a second, and wrote 4.7 bytes to disk for each payload byte against 9.9. It handled only live reads.

## The design

A chunk has a *stored* size and a *plain* size. Each limit takes the one that it is there to protect.

| What | Size | Why |
|---|---|---|
| Caches, segments, shipping, pacing, quotas of reads | Stored | They protect disks, links and a server's memory. |
| Pages, windows, a reader's buffer | Plain | A megabyte of zeros is stored in 4 KiB, so a window of stored bytes could hold 255 times its size. |
| `retain_bytes` | Plain | The manual has always said "before compression". It also stays the same when a record moves into a pack. |
| Bundles, a step of compaction, an upload | Plain | They expand what they take. |

A record notes where its compressed chunks are as it is parsed, and a page carries the bytes that it saves. So nobody reads a chunk's header again to learn a plain size, and a record of random bytes has an empty list.
An index has only stored sizes. A read from the disk guesses by its extent's ratio, and cuts the page where it is really full.

| Question | Chosen | Not built |
|---|---|---|
| Where is the flag? | Two bytes that no entry can begin with. Whatever copies a chunk's entries unread keeps it. | A bit in the length, which packs and `ChunkParts` would each need a field for |
| Who expands? | `entries()` does, so no caller can forget. The SDK's hot path expands a fragment's chunks into one buffer. | The prototype gave no entries for a compressed chunk, which loses data silently. Keeping the expanded bytes in the record would hide them from the cache's count. |
| Packs and objects? | They expand, and use Zstandard as before. Their formats do not change. | Zstandard over LZ4's blocks, which hide repeats across chunks |
| Bundles, and trimmed or mended records? | They are written plain. They are rare or small, and are walked anyway. | Compressing them again |
| Backing off? | For each shard, by a hash, up to 255 chunks untried | One count for the thread, which lets a topic of random bytes turn it off for text, and makes the simulator depend on its threads |

So a replay from packs or from the bucket is sent plain, as it was before.

## What it costs and saves

Records were built with and without compression from the benchmark's payloads, with shards by a Zipf law of 0.99. Sizes are shares of the plain record.
"Link" is LZ4 over the whole record, as between regions. Times are the thread's CPU time for each entry, in one run of 60 MB at most, on a busy machine.

| Payload | Entries in a record | Shards | Stored | Link, before | Link, after | The head, ns: before | After | The reader expands, ns |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| JSON, 200 B | 8 | 133 | 0.93 | 0.52 | 0.53 | 325 | 511 | 178 |
| JSON, 200 B | 100 | 133 | 0.70 | 0.42 | 0.43 | 134 | 490 | 74 |
| JSON, 200 B | 1,200 | 133 | 0.48 | 0.39 | 0.40 | 100 | 526 | 132 |
| JSON, 200 B | 1,200 | 1 | 0.38 | 0.38 | 0.37 | 72 | 514 | 78 |
| JSON, 200 B | 1,200 | 30,000 | 0.76 | 0.41 | 0.42 | 140 | 437 | 64 |
| JSON, 1,000 B | 300 | 133 | 0.29 | 0.21 | 0.23 | 167 | 1,955 | 423 |
| JSON, 10,000 B | 40 | 133 | 0.20 | 0.17 | 0.18 | 4,319 | 13,504 | 7,585 |
| JSON, 500,000 B | 1 | 1 | 0.16 | 0.16 | 0.16 | 151,657 | 1,118,889 | 335,334 |
| Random, 200 B | 8 | 133 | 1.00 | 0.99 | 0.99 | 296 | 303 | Nothing |
| Random, 200 B | 1,200 | 133 | 1.00 | 1.00 | 1.00 | 205 | 209 | Nothing |
| Random, 1,000 B | 300 | 133 | 1.00 | 1.00 | 1.00 | 323 | 345 | Nothing |
| Random, 10,000 B | 40 | 133 | 1.00 | 1.00 | 1.00 | 4,557 | 3,830 | Nothing |
| Random, 500,000 B | 1 | 1 | 1.00 | 1.00 | 1.00 | 275,075 | 311,242 | Nothing |

The third row is like the main job. The last has only 120 chunks, so the backoff has yet to reach its length. LZ4 runs on the head's engine, and takes 14% of it at 333,000 JSON entries a second.

The time of whole clusters, for JSON and random payloads at 2 and 3 million a second, is with the figures of the benchmarks.

**The LZ4 between regions stays.** It is all that small chunks get, and it takes a sixth off even a large record of the main job. It also serves bundles, and backlogs that come from packs. It backs off by itself where chunks are large.

## The checks

- `no_server_expands_a_chunk_to_store_copy_recover_or_serve_it` counts expansions, as [662](662-a-record-summarizes-its-entries.md) counts walks.
- The store's `compressed` tests bound pages by their plain size, from the cache, a segment and a pack.
- Half of the seeds of faults have entries large enough to be compressed, on one shard in one, two or three. Lifetimes, damage and losses in the bucket mix them in too.
- A stated size is checked against 8 MiB and LZ4's greatest ratio before anything is allocated, and the block must give exactly that size.

## Wrong guesses

The plan was to delete the LZ4 between regions. It assumed that chunks are large, and with uneven shards most are not.

Five of the first 60 seeds failed T1 or T6. The simulator's check measured `retain_bytes` in stored bytes, which had been the same as plain ones until now.

Several tests filled a link or a segment with one repeated byte. They now use random bytes of the same length. So did one in eight of the simulator's payloads, which failed eight scripts of slow links. Making all of those random was wrong too: scripts find the small ones on a disk to damage them, and passed with no damage done. Only a test of an open bug noticed, by passing.
