# A busy node batches once, at the head

| | |
|---|---|
| Date | 2027-01-01 |
| Status | In use. It succeeds the rounds of [11](11-rounds.md). |
| Code | `crates/protocol/src/flow/interval.rs`, `crates/node/src/shared/rounds.rs` |
| Repeat | `sennit bench testing/workloads/targets/cost-1m.toml`, and `cost-100k`, `cost-1k` and `cost-3m` |

## The problem

Six nodes used 9.0 cores at 100,000 appends a second, and 8.4 at a million. Threads slept for rounds of 0.4 ms, but only once the log
grew by 8 MB/s, and every round made a record in every lane. On a VM a socket write costs about 11 µs, a read 6 and a wake-up 30, and
whatever runs after a sleep finds its cache cold. Half of a profile was the kernel, and no function of ours was above 2%.

## Options

Each figure is from one 4 s run on a 32-core VM (AMD EPYC), with logs on tmpfs. Runs of one design differ by about 0.3 core. The rows
between the first and the last have one thread to a node, where the default is two.

| Option | Cores at 1 million | p99 (ms) | Cores at 100,000 | p99 (ms) |
|---|---|---|---|---|
| Version 0.2's rounds | 8.4 | 11.8 | 9.0 | 5.8 |
| Rounds of 1.2 ms in every thread | 3.9 | 14.0 | | |
| Rounds eight times as long as their work, up to 2 ms | | | 2.8 | 10.8 |
| A beat at the head, and rounds of 0.5 ms | 4.0 | 10.4 | 1.8 | 8.6 |
| The same, with beats aligned on the wall clock | 4.6 | 10.2 | 1.9 | 8.8 |
| Aligned, and waiting for the disk before writing to peers | 4.3 | 9.4 | 2.0 | 8.3 |
| Aligned, and holding answers until all of the node's lanes commit | 4.2 | 12.7 | 2.0 | 8.6 |
| Aligned, with a second thread for sending | 4.9 | 10.8 | | |

**The plain beat was chosen.** A long round delays an append at each of its four or five hops. A beat delays it once, and saves the same
records, fsyncs and answers. The beat was 3 ms at a million and 4 ms at 100,000. The third row is commit a30d150, and was run on a
busy machine. The aligned rows are commit 7bf277b, whose `PX_` variables choose among them.

## Against the targets

These are runs of 3 to 5 s with default settings, on one 32-core VM. A cell has one figure for each run. "Before" is commit 53be198, which
has version 0.2's data path. **Only one target is met, and latency under load is worse than it was.**

| Workload | Target | Before | With beats |
|---|---|---|---|
| `cost-1m`, cores | 2.5 | 8.1 | 4.2, 3.8, 4.2 |
| `cost-1m`, p99 (ms) | 10 | 8.0 | 11.0, 10.2, 11.5 |
| `cost-100k`, cores | 1.5 | 9.1 | 2.2, 2.1, 2.4 |
| `cost-1k`, p50 (ms) | 1.5 | | 0.7 |
| `cost-3m`, cores | | 9.2 | 8.0, 8.1, 8.1 |
| `cost-3m`, p99 (ms) | 10 | 10.0 | 13.2, 16.4, 20.4 |
| `cost-3m`, atomic p99 (ms) | 15 | 25 | 34, 43, 52 |
| `cost-3m`, delivery p99 (ms) | 20 | 28 | 36, 44, 56 |
| `lanes-48` over `lanes-6`, more CPU | 15% | | 56% |
| `connections`, p99 (ms) | 10 | | 71 |
| `idle`, cores | 0.05 | | 0.45 |

## Wrong guesses

- **That a round's length should follow its CPU time.** At 1,000 appends a second, readers' floors and epochs keep a node a fifth busy, so
  the median went from 0.8 ms to 3.1. A client that waits for each answer would be slowed too, with nothing to share a batch with. What shows
  that batching will pay is many requests in one beat.
- **That aligned beats would save wake-ups,** since a follower would get all of its heads' records together. A burst is a millisecond of work
  on every node at once, so it spreads over as many rounds as before.
- **That one long beat suits every load.** At 3 million a second, beats of 4 ms gave a p99 of 55 ms, and 2 ms gave 21. A beat now also ends
  once the log has grown by 384 KiB.
- **That leaving appends in their sockets until the beat would pay for its code.** It saved some reads, by less than runs differ, and
  delayed atomic appends by 4 ms.

## Not built

- **A quiet lane still writes a record in each epoch.** Another region admits an epoch only once every lane has closed it, and closing is a
  promise that must survive a failover. Under load that record is the beat's own, so it costs nothing more.
- **More lanes still cost more.** A client's batch belongs to one lane, and has its own receipt in that lane's state on every replica. With
  48 lanes a batch has about four entries. Closing the gap needs one request and one receipt for all of a node's lanes.
- **An idle cluster still wakes 4,000 times a second,** at about 100 µs each on this VM. Ticks are 600 of those. The rest are heartbeats, and
  pulses and pulls on some 300 connections, whose periods are the times in which a failure or a cut is found.

## With aligned group commits

Three alternating runs of 5 s on one 32-core VM. "Before" is 7b4f7f8d, and "after" is 33e77a0f.

| Workload | Before | After |
|---|---|---|
| `cost-1m`, cores | 5.0, 3.6, 3.7 | 3.6, 3.9, 3.5 |
| `cost-1m`, p99 (ms) | 15.8, 9.9, 10.2 | 9.3, 9.5, 9.1 |
| `cost-3m`, cores | 8.7, 8.3, 8.3 | 11.9, 11.8, 11.8 |
| `cost-3m`, p99 (ms) | 1,163, 12.4, 12.1 | 9.6, 9.9, 12.5 |
| `cost-3m`, atomic p99 (ms) | 627, 30, 30 | 21, 22, 30 |
| `cost-3m`, delivery p99 (ms) | 1,319, 32, 32 | 21, 23, 31 |
| `connections`, p99 (ms) | 33, 26, 27 | 20, 49, 39 |

At 3 million a second, the lower latency costs 40% more CPU.
