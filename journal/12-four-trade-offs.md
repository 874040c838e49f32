# Fan-out, three fsyncs, one write and a runtime for each thread: four trade-offs, each built both ways

2027-01-01. Status: partly succeeded: [89](89-replicas-share-the-sending.md) replaces the choice of chain or fan-out, and [103](103-compact-only-where-it-pays.md) writes some logs twice.
The losing sides have been removed, so the comparisons need the commits of that day.

On a 32-core virtual machine, the two sides alternately, three short runs each. Times are in milliseconds.

## Down a chain, or fanned out

| v0.1.0's design (`43299ec`) | Chain | Fan-out |
|---|---|---|
| 10,000 a second, p50 | 2.40, 2.51, 2.61 | 2.32, 2.34, 2.34 |
| 1 M/s, p50 | 8.4, 9.0, 9.7 | 7.4, 7.7, 7.9 |
| 1 M/s, p99 | 16.2, 18.2, 20.1 | 14.6, 16.5, 17.5 |
| 1 M/s, CPU-s a million | 7.3, 7.5, 7.8 | 7.9, 8.0, 8.1 |

On twelve four-core VMs at 600,000 a second (one run each), p50 was 30 ms by chain and 25 ms by fan-out, for the same
CPU. **Fan-out is the default.** The chain costs a few lines, and a head whose network is the limit sends half as much
with it, so it stays as `tuning.topology = "chain"`, and the simulator runs both.

## Three syncs for an atomic append, or two

| 100,000 atomic appends a second | Three (`4da93d0`) | Two (`b6b6c11`) |
|---|---|---|
| p50 | 12.9, 13.0, 20.2 | 9.7, 9.9, 9.9 |
| p99 | 17.2, 18.2, 46.6 | 12.8, 13.1, 13.1 |
| Delivery p99 | 22.0, 23.6, 60.2 | 21.1, 21.4, 21.6 |

Two syncs are a quarter faster for the writer, and no faster for readers. But [the payload travels with the
outcome](03-payload-in-the-outcome.md), so the entry is acknowledged before the other lanes have it on disk. That
breaks the first promise as it is worded, and the simulator says so. A new head must also refuse appends on a shard
with an inherited slot. **We kept three.** This is a cost of empty slots that we had not seen when we chose them.

## Each byte once, or again by shard

| `replay.toml`, shortened to 15 s | Once (`3831fd4`) | Twice (`aecfdc5`, timed on top of `3831fd4`) |
|---|---|---|
| Disk bytes for a payload byte, all replicas | 3.7, 3.7, 4.0 | 6.2, 6.8, 6.8 |
| Append p99 | 17, 19, 43 | 114, 164, 171 |
| 6 million entries of all shards, seconds | 2.7, 3.1, 3.7 | 2.8, 2.8, 3.3 |
| 3,265 entries of a cold shard, seconds | 0.07, 0.09, 0.09 | 0.05, 0.07, 0.07 |

The second copy is written in bursts that appends queue behind. It would gain more on a disk that is slow to seek, and
with a history far larger than memory, neither of which we have. **We write once.**

## A runtime for each thread, or work stealing

| Two threads a node | Own runtimes (`4da93d0`) | Stealing (`e2c032c`) |
|---|---|---|
| 1 M/s, p99 | 9.6, 10.7, 56.3 | 11.0, 11.7, 11.8 |
| 1 M/s, CPU-s a million | 4.4, 4.5, 4.6 | 5.4, 5.4, 5.4 |
| 10,000 a second, p50 | 1.33, 1.38, 1.42 | 1.29, 1.38, 1.41 |
| 10,000 a second, cores | 4.0, 4.0, 4.1 | 4.9, 5.0, 5.1 |

The same latency for a fifth more CPU, and heartbeats lose their own thread. The one bad run on the left was the first
on a fresh machine. **We kept a runtime for each thread.**

On both sides all of a node's lanes share one deciding task. We have not built a node with several. Running more nodes
on a machine comes to the same thing: flat out on tmpfs, four nodes did 4.2 M/s and six did 6.2.
