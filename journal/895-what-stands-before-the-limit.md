# 895: What stands between 3 million a second and the limit

2027-01-10. Status: measured. Two changes are built and not in use: acd2bde5 and 1f1df4b2. The switches that were timed are in 8bfe457e, with `perf/fx.py` to run them.

**`full-load` takes 14.8 cores, or 203,000 appends a core, where its bytes alone need [4.6](703-the-figures-at-three-million.md).** The best variant took 13.5, or 222,000, with an append p99 of 15.7 ms. The targets are 250,000 and 12.
That was one run, with five switches. The runs that were to tell them apart met a noisy host, so the product has none of them.

## The variants

These are single runs of 5 s, with one release build on a quiet 32-core VM, on tmpfs. Times are in ms, and no run had a violation. Runs of one program differ by several ms of p99 and by some tenths of a core.

| `full-load` | Server cores | Append p99 | Atomic p99 | Remote p99 |
|---|--:|--:|--:|--:|
| As it is | 14.77 | 24.4 | 57 | 207 |
| No striping | 14.46 | 20.0 | 46 | 183 |
| No striping; checkpoints at the turn; finished records held to 512 KiB; epochs not shortened in an overrun | 14.43 | 22.9 | 53 | 201 |
| **No striping; checkpoints at the turn; drafts, and records held, to 2 MiB; no [overrun](../crates/protocol/src/flow/interval.rs)** | **13.51** | **15.7** | **35** | **171** |

Larger drafts [gained nothing alone](663-larger-drafts-and-prefetching-at-the-head.md), so the overrun is the likely cause. It is meant for slow disks and links. At full load [every interval overruns](771-large-reads-do-not-pause.md), for want of CPU, and the extra rounds then add to that want.
This is inference: journal 771 had the same two switches, and saw a quicker commit but no fewer cores.

| Other scenes | Cores | Append p99 | Remote p99 |
|---|--:|--:|--:|
| `main` | 6.33 | 9.6 | 145 |
| With checkpoints at the turn, and records held | 6.52 | 9.5 | 144 |
| `light` | 2.83 | 7.5 | 138 |
| With a network thread's pause doubled | 2.82 | 9.8 | 127 |

So both met their targets of cost and of append p99 on that host, unchanged.

## Striping

Only links between regions reported congestion: twice in the first run above, at about 99 MB/s, though nothing limits them. One report stripes a link for over a minute, and a striped link [lends](700-sends-with-no-copy.md) nothing.

| Two cores taken for 4 s each, one after the other | Reports | Cores | Append p99 |
|---|--:|--:|--:|
| As it is | 8 | 14.77 | 46 |
| A report wears off 40 times as fast | 82 | 15.55 | 877 |

Forgetting sooner did not help in that run. Nor does a higher threshold help once a machine is behind: on a host that withheld 1 to 4.5 cores, receivers waited 84 to 96% of the time, as they do for a full connection.
On four starved cores the reported rates were 4 to 18 MB/s, which makes chunks of 4 to 18 KiB.

## Built, and not in use

| Commit | Change | Why it waits |
|---|---|---|
| 1f1df4b2 | A node whose records average 512 KiB in an interval does not overrun. | It was never timed. Its switch was, but only with others. |
| acd2bde5 | A path between regions that delivers 128 MB for each second of waiting is reported only when its receiver waits three quarters of the time. | Its one run lost 4.2 cores to the host, and fell behind. |

Together they pass their unit tests, 30 seeds, and the simulator's scripts of costs, limits, pacing and overload.

## Wrong guesses

- **That open agreements drive the feedback.** They were not among the 75 largest functions of an overloaded profile on four cores. Compaction was 19% of another. At full size a collapse adds 1.3 cores of reads from disk, 0.8 of background disk work, and 0.5 each of checksums, copies and receiving.
- **That the protocol has a large cost left to find.** With the interval stretched to 50 ms, so that records are over half their full size, the network threads' and engines' user time was spread thin. These shares leave out ticks, which that overweighs.
  Decoding records took 5%, building them 5%, committing them 4%, the steps of atomic appends 3.5%, and checkpoints' states 0.7%. Of the allocator's time, the largest part is for received messages, at 2%.
- **That reads' pages could simply take their checksums from their records,** as [subscriptions do](653-pages-as-slices.md). A record that rots in the cache would then fail every frame, and by the code a read is the way round that. Not built.

## What stands in the way

| | The measurement |
|---|---|
| **The kernel moves each byte.** | Sockets and the log's writes take 6.9 of 14.8 cores, and checksums and copies 1.3. 250,000 a core allows 12, which leaves 3.8 for all else, where that takes 6.3. |
| **The rest is flat.** | Sennit's own code takes 5.5 cores, and no function has over 0.25. Only fewer rounds or records would cut it much, which is what the best variant does. |
| **The p99 is a wait for a CPU.** | Threads wait in run queues for 12 cores' worth of time, while 5.8 cores are idle. An append spends 11 ms in the servers, against 2.7 at 1 million a second. |
| **A trickle pays for wake-ups.** | For each of `trickle`'s 60 appends a second, nine nodes make about 50 fsyncs, 150 sends and 300 switches of thread. Switching and waking are about a third of its CPU. 0.8 cores needs fewer epochs, or [epochs that are not shipped](495-the-cost-that-does-not-follow-the-bytes.md). |

The first three rows are from profiles of `full-load` on the quiet VM. The last was counted on a busy one.

## What to time next

Run `full-load` three times each, in turn, on a quiet host: as it is, with `farfast,noover`, and with `farfast,noover,draft,hold`. Then check `hot-shard` and `hot-shard-slow-disks`, whose nodes would also stop overrunning.
