# The targets for history, measured: rebuilds and replays are still short

| | |
|---|---|
| Date | 2027-01-01 |
| Status | Current. It replaces the figures for replays and fresh writes in [103](103-compact-only-where-it-pays.md). |
| Code | `crates/protocol/src/keep/history`, `crates/storage`, `crates/client/src/machine/read` |
| Repeat | A name in the table is a file in `testing/workloads/targets`, for `sennit bench`. `history` is `testing/lab/examples/history.rs`. |

Most of these targets had been shown only in the simulator. These are real clusters with default settings, on a 32-core VM with one disk. Two or three
clusters ran at a time, except for the fresh writes and the replays of all shards. Each p99 is of one second, in milliseconds.

| Target | Three runs | | Command |
|---|---|---|---|
| A move delays appends at most 100 ms, with 10 GB as with none | The slowest append took 14, 16, 15 ms | met | `move` |
| Syncs 30 ms slower: p99 is normal after 1 s | 4.9, 4.7, 4.6, against 4.2, 3.6, 3.9 before | met | `sick-disks` |
| 200 ms slower | 4.8, 4.8, 4.7 | met | `sick-disks` |
| 1,000 ms slower | 6.1, 1,049, 4.2. The second was normal after 2 s. | missed once | `sick-disks` |
| A full disk: no append is refused | 3,792, 8,381 and 10,900 were, [by a bug](bugs.md). With the fix, none in three runs of that fault. | met | `sick-disks` |
| A node returns after a minute: p99 less than doubles | At most 7.1, 6.4, 6.5, against 6.0, 4.2, 4.3 | met | `restart` |
| A node restarts | At most 5.3, 6.0, 5.2 in the next 5 s, against 4.0, 3.7, 3.5. The second had 30 a moment later. | met twice | `restart` |
| Cut from its region only: shipping goes on within 1 s | The slowest remote delivery took 0.86, 1.44, 1.08 s, of which 0.1 is usual | missed once | `half-cut` |
| A rebuild gets half of the spare bandwidth, so takes 6 s | 11.7, 12.5, 13.9 s, which is a quarter | **missed** | `rebuild` |
| Its p99 less than doubles | A median of 15, 12, 15, against 4.5 | **missed** | `rebuild` |
| 1.3 times the payload is kept, at 10 a second in three regions | 1.19 after 8 minutes. One run. | met | `history … 3 10 480 random` |
| A third for JSON | 0.34. One run. | nearly met | `history … 3 10 480 json` |
| The same at 1.5 million a second in one region | 1.05 and 0.14 | met | `history … 1 1500000 10` |
| A replay of all shards: 10 million a second, or 70% of the disk | 6.7, 6.6, 6.5 million, which is 42% of a bare read. Just after a start, 5.6, 5.9, 5.5. | **missed** | `history … 1 1500000 10 random` |
| The same for JSON | 5.4, 5.0, 5.4 | **missed** | `history … 1 1500000 10 json` |
| Fresh writes: 80% of a bare writer | 16.8, 24.9, 16.1 GB in 12 s, against 15.4, 15.6, 16.7 | met | `../fresh-writes`, and three of the `dd` in it |
| 128 replays: append p99 less than doubles | 13.4, 17.4, 12.5, against 10.2, 12.9, 9.2 | met | `many-replays` |
| A bucket that works delays no append | p99 of 4.0, 3.9, 4.5, against 2.9, 3.0, 3.1 without one | a third more | `sick-disks` for 11 s with no fault, and `node.storage.bucket` set to a folder |
| Nor does one that is absent | 7.8, 7.2, 8.3, since each retry compressed a whole object. A retry now has one epoch. | not timed since | The same, with no such folder |

`cargo test -p sennit-sim --test history -- --include-ignored` has the rest: a slow link, that `status` names the node, that nothing is copied
for a move or a return, and 10,000 failovers. [102](102-packs.md) has 100 GB of history, and [103](103-compact-only-where-it-pays.md) a cold shard.

## Why a rebuild is short

A range is copied whole, from one holder to one node. The lost node had about six lanes, so about six flows ran among eight nodes. Sources are chosen at random and targets by a hash,
so some flows share a link while other links are idle. In the simulator, with the same links and shape, the copying got 32 to 39% of the spare bandwidth.
Cutting a large range into stripes would fill every link, but each stripe is a range that must later be merged by copying it again. We have not built that.

The pacer finds a link's rate by exceeding it, so a queue of 10 ms comes and goes. That doubles a p99 of 4 ms. It did so in the simulator too, from 2.8 ms to 11.

## Why a replay is short

It was 2.2 million a second in [103](103-compact-only-where-it-pays.md). Three changes tripled that: a page is decoded by the task that received it, the disk fetches a cursor's next page while one is sent,
and a node runs four replays' reads at once, not two.

| Random bytes, million entries a second | |
|---|--:|
| As it was then | 6.7 |
| With no pacer | 6.8 |
| And 32 reads ahead, not 8 | 6.8 |
| And 12 reads at once, not 4 | 6.6 |
| And reading through gaps of 128 KiB | 6.5 |

So none of those is the limit, and nor is the disk, which gave a bare reader 3.4 GB/s against these 1.45. The reader's thread is 80% busy, at 120 ns an entry. That is the likeliest limit, but we have not proved it:
merging a cursor's consecutive entries in one step gained nothing (6.5, 6.4, 6.3), and was dropped.

With JSON the servers are the limit. They spend 1.5 µs on an entry, half of it in zstd. A cursor has one read under way, and the hottest lane has a fifth of the entries, so one thread's decompression sets the pace.
Two reads for each cursor would lift that, and so would LZ4, which would keep more.

## What is kept at 10 a second

Each node has two checkpoints of 16 KiB whatever it holds. They are 0.045 of the payload after 8 minutes and fall from there, and JSON's packs are 0.295.
On a machine with five times more work than cores, the same cluster kept 1.5 times its random payload and as much as its JSON payload, or more. We did not find out why.

## Fresh writes were never short

This disk takes about 13 GB at 1.7 GB/s or more, and then 490 MB/s. The control in [103](103-compact-only-where-it-pays.md) was not matched to the run for length, which is probably why it seemed faster.
Here both ran for 12 s. Once the disk had slowed, Sennit wrote 450 MB/s, which is 92% of `dd`. Allocating each segment ahead, and batches of 32 MiB, were each slower in one run.
