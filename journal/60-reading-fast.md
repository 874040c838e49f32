# Reads stream their pages within a window, and do not read ahead on disk

2027-01-01. Status: in use, as changed by [96](96-tails-share-a-budget-of-writes.md) and [102](102-packs.md). Code: `crates/protocol/src/serve/reads/mod.rs`.
Repeat with `sennit bench testing/workloads/replay.toml`.

One reader of 400 shards replayed 2 million entries a second, against a target of 5. On separate machines, the hottest
tail fell 35 s behind and stayed there. And with every shard tailed, delivery p99 was twice append p99.

The figures here are single short runs on a shared 32-core machine that was busy with other work. Two runs of one build
differ by a third.

## Catching up

A cursor asked for a page, waited, and asked for the next. So it got 2 MiB for each round trip and disk read.

| Option | |
|---|---|
| Larger pages | Not built. Each would hold the deciding thread and the connection for milliseconds, and a tail would still wait for a round trip. |
| Several reads at once | Not built. A client cannot know where a page will end. |
| A window | The replica sends 512 KiB pages unasked, until 8 MiB or 32 pages are unconfirmed. |

Records never change, so the client needs no sequence numbers: any page will do that begins where the last one ended.
A renewal is the same read again, so a replica that has forgotten it just starts from there.

One lane took 170,000 entries (34 MB) a second behind a proxy that added 20 ms to the round trip:

| | Replay, entries a second | Times the live rate | Append p50, p99 | Delivery p50, p99 |
|---|---|---|---|---|
| A page at a time | 430,000 | 2.5 | 25, 35 ms | 37, 55 ms |
| A window | 1,330,000 | 7.8 | 26, 35 ms | 26, 35 ms |

That disk was not busy. The run on separate machines has yet to be repeated.

## The disk

We guessed that the disk should be kept well ahead of the reader, and built a read-ahead of 16 pages (`22e7864`). It
made no replay faster, and it ruined appends. A lane's records lie among other lanes', about 10 KB each, so it put
hundreds of small reads in front of every write. Now a job keeps only a few at the disk (`16c1b87`).

| `replay`, shortened | Million a second | Append p99 otherwise | Beside the replay |
|---|---|---|---|
| Read-ahead | 2.0, 2.6 | 15, 15 ms | 65, 114 ms |
| 4 requests for each job | 2.2 | 19 ms | 16 ms |
| **8 requests for each job** | 2.5, 2.8 | 11, 15 ms | 41, 17 ms |

Delivery p99 moved in step. Three more runs with 8 had 2.7 to 3.3 million a second, and none of them doubled p99,
though other work had spoilt the baseline of two.

**The target is missed on this disk**, where the old code did as well (2.65). Four nodes share it.
It gave 60,000 reads a second beside the appends' writes,
and 5 million entries a second would take about 100,000. Reading through the gaps would fetch three times the bytes.
Reading every lane from one node would help here, and harm any cluster with a disk for each node.

One cold shard still costs its own runs: 4,000 entries of 8 million took 0.07 s.

## The reader

With the log on tmpfs, the limit is the reader's thread. It spent 350 ns on an entry, of which 100 were the benchmark's
own checks and 75 the sockets.

- Entries that end holds came out of order, so every page was sorted again. They now wait in a queue of their own, and
  a record's other entries are sorted as single words. Sorting fell from a seventh of the thread's time to a thirtieth,
  and the replay ran at 3.2 million a second.
- The benchmark now gives the sockets a thread, as a usual Tokio program does, and the checks another: 4.1 to 5.5
  million. This is a change in what is measured, not a gain.
- Touching a chunk before decoding it saved nothing, [for the second time](05-the-client-merges.md). Nor did 1 MiB pages.

Over a third of what is left is decoding, which seems to wait for memory. The next step would be to decode on the thread
that has just checked the frame.

## Tailing

We expected floors and requests to be much of the delay. They are not. At 1 million a second **with no atomic appends**:

| | Append p50, p99 | Delivery p50, p99 | Servers' cores | The benchmark's |
|---|---|---|---|---|
| A page at a time | 3.4, 11.4 ms | 3.6, 12.0 ms | 4.3 | 2.7 |
| A window | 3.0, 12.7 ms | 3.1, 14.0 ms | 4.0 | 2.4 |

With 2% of them atomic, delivery takes as long as an atomic append does, because a reader of a whole lane is nearly
always behind some hold. Finding pages is about 1% of the deciding thread's time. The rest of a tail's cost to a server
is checksums and sockets.
