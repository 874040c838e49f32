# 662: A record summarizes its entries

2027-01-10. Status: in use. Code: [`summary.rs`](../crates/wire/src/summary.rs), [`walks.rs`](../crates/wire/src/walks.rs) and [`counted.rs`](../crates/storage/src/counted.rs).

## The problem

`retain_bytes` counts an atomic entry once, though each of its shards has a copy. So the store walked every entry of every record to find the atomic ones, on all nine nodes, on the engine, when the bytes were cold.
In a profile of 0.6.0 that took 0.69 cores at 1M appends a second. At 2M it took 2.07, and was the largest function.

Each entry's place follows from the one before, so the walk waits for one cache miss after another: 77 ns an entry at 1M a second, and more beyond. The floor is no walk at all, since the head has each entry in hand as it copies it into its chunk.

## The options

Only the last was built, apart from the prototype.

| Option | Verdict |
|---|---|
| Skip the walk, as the prototype did | At 2M/s, 17.6 cores became 14.4 on one machine, and 15.8 became 13.9 on another. But it counts each copy, so retention keeps too little. |
| A flag on chunks that have atomic entries | With 2% of appends atomic, the busy shards' chunks nearly all have one. |
| Prefetch, or walk on the thread that receives | It is still nine walks, and a compressed chunk would have to be expanded nine times. |
| A section between the changes and the chunks | A pack stores a record as its header, changes and chunks, so it would lose that or need a new format. |
| A field of the header | Every bundle and rewritten record begins as a copy of a header, and would inherit wrong numbers unless it remembered not to. |
| The last change, like the outline's checksum | The store cannot parse changes, so it could not tell that from the end of an older record's. |
| **The first change** | In use. Its tag is the first byte, and no older record begins with it. Packs and objects keep it as they are. |

It takes 3 bytes, or 19 in a record with atomic entries. A record with no entries has none. Those bytes are changes, so the first three tallies are just what they were, and the fourth grows by them.
A record that is trimmed or mended gets a new summary from the same builder, so a record that is wholly mended has its first bytes again.

## What it gains

At 1.5M appends a second in three regions, with three lanes, on tmpfs, in a release build. Runs of 4 s, in turn, on a quiet host of 32 vCPUs.

| | Servers' cores | Append p99, ms | Remote p99, ms |
|---|---|---|---|
| Before | 10.44, 10.38, 10.80 | 12.4, 12.5, 13.4 | 147, 147, 154 |
| **This change alone** | **9.68, 9.55, 10.01** | 11.9, 12.0, 12.0 | 142, 141, 142 |

That is 7.5%. It was not timed alone at 2M/s, where the prototype gained 12 to 18%.

## The second walk

A copy must not store another region's tombstones, so it looked for them in each record. [353](353-a-busy-engine-has-its-own-thread.md) had spared it that with a mark in memory, which shipping passed on.
The mark did not survive a disk, so a backlog was walked twice. The summary now says whether there are tombstones, and the mark and its field in `Records` are gone.

## Who still walks

| Who | When | With compressed chunks |
|---|---|---|
| Any node, in a bundle | A backlog of records under 8 KiB. The sender joins them, and each copy walks the bundle twice. | Leave such records uncompressed, or give bundles a summary. |
| Any node, in a record from before format 8, or one that a restore cut down | As it stores, packs or uploads that | None of those is compressed. |
| A replica, for decisions that are still open | At a checkpoint, while a node prefetches the lane, or once a decision has been open for 64 records or 8 MiB. The decision's entry is only in its chunk. | It must expand those records. |
| Compaction | In a stream with cutoffs, to erase entries. It also counts the entries of a chunk to choose a filter. | It must expand them. |
| A replica, for a reader | To put tombstones in a page, or to count up to a stamp | The same |
| Repair and restores | To mend, cut down or mark a gap | The same |

Admissions are entries too, on a reserved shard. Every node reads those, so they should stay uncompressed.

## The checks

A debug build walks each record as it is counted, and asserts that the summary is right. So every seed and script checks it, in recovery, packs, uploads, repair and restores.

`no_server_walks_the_entries_of_a_record` counts walks in the simulator: live, in a backlog from the disk, across a restart, in a replay and in uploads. It wants none. With no summaries, its first 50 appends take 780.

## The list of shared shards

[616](616-gaps-after-an-overrule.md) adds the other lanes' shards to a record of atomic entries. It walks nothing. In a test build at 40,000 appends a second, `SharedEntries::apply` had 8 of 58,909 samples, without the map's own functions.
That is under 1 µs for each atomic append over three replicas, or about 0.04 cores at 3M/s. A release build's profile at that rate lists nothing of it among the functions of 0.09 cores or more. It was left as it is.

## Wrong guesses

The first design dropped the summary from a trimmed record. A mended record would then have differed from its original for ever, and been walked wherever it went.

A bundle has places instead of changes, and its first place can equal the tag. So the tag alone does not show a summary, and a test has that case.
