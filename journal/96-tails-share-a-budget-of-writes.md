# Tails share a budget of writes, and replays stay off the protocol thread

| | |
|---|---|
| Date | 2027-01-01 |
| Status | In use |
| Code | `crates/protocol/src/serve/reads`, `read_slots.rs`, and [FLOW_CONTROL.md](../docs/FLOW_CONTROL.md#readers) |
| Repeat | `sennit bench` with `cost-1m.toml`, `many-readers.toml` and `many-replays.toml` of `testing/workloads/targets` |

## The problem

In version 0.2, 150 tails of eight shards cost six times the CPU of three tails that delivered the same entries. Polling a quiet shard
grew from 2 to 9 ms in a minute. 32 replays took append p99 to 1 s. Every record woke every read of its stream, each read walked the
record's runs, and each page was a write. Replays were served in the same loop, one page each in every round.

## Decisions

| Cost | Remedy | Not chosen |
|---|---|---|
| A write for each page | A budget of 4,000 turns a second. Beyond it a connection lingers for 128 KiB or 50 ms. | A fixed linger, which would delay the usual few tails too. |
| Requests that cannot speed a page up | A page says how long it lingered, and the reader asks no sooner. | |
| Waking reads for other shards | A read that finds nothing is parked under its shards. | Parking every read, which costs a busy one more than it saves. |
| Walking a record's runs | A directory of runs, made for the record's first such reader. | Lists by shard for the whole cache, which every replica would pay for. |
| Searching from a quiet shard's last entry | The replica remembers how far the same search last found nothing. | Moving the bookmark to the end of the read. See below. |
| All tails at the head | With three tails of a shard, they spread by rendezvous hashing. A follower with readers hears of each commit at once. | Always spreading, which adds a hop and loads the followers that ship. |
| Replays on the protocol thread | They use the disk's index even for cached records, two at a time, as class 4. | Pacing their bytes alone. See below. |

Moving the bookmark was built first, and needs no state in a server. But only a bookmark's delivered entries are checked against a
[restored history](87-restored-regions.md). One that had moved past the snapshot would have skipped new entries without a word.

## Measurements

In the simulator, twelve replays of a 20 MB shard run beside one writer, whose appends take 2 ms when it is alone.

| Each node's link, MB/s | Append p90 unpaced, ms | As class 4, ms | Replays unpaced, s | As class 4, s |
|---|---|---|---|---|
| 20 | 172 | 12 | 8.3 | 6.0 |
| 60 | 58 | 6 | 3.6 | 3.5 |
| 200 | 18 | 5 | 0.5 | 0.8 |

The slowest append on the first two links still took 88 and 56 ms, while the scheduler was finding the link's rate.

On a 32-core VM, one short run of each, before heads [batched on a beat](91-batch-once-at-the-head.md):

| Workload | Server cores | Append p50, ms | Append p99, ms | Delivery p99 of the four main tails, ms |
|---|---|---|---|---|
| `cost-1m` | 8.9 | 4.8 | 32 | 103 |
| `many-readers` | 10.7 | 6.9 | 45 | 138 |

Lanes moved during both, which sets those p99s. In their last two seconds append p99 was 9 and 11 ms. The 500 other tails got their
entries after 56 ms at the median and 122 ms at p99.

| Replay reads at a time, on each node | Append p99 beside 128 replays, ms | Otherwise, ms | The last replay ended after, s |
|---|---|---|---|
| 1 | 14 | 6.6 | 4.4 |
| **2** | 24 | 8.0 | 2.7 |
| 4 | 21 | 8.0 | 1.8 |

So the target of less than double is missed. The worst second is the first, in which the 128 clients also connect, and we have not
found its cause. One replay of all shards gets 2.5 million entries a second with two reads at a time, and 3.0 million with sixteen.

## Wrong guesses

- **That pacing bytes would tame replays.** Append p99 still rose from 5 ms to 30 or 40. The cache holds several seconds of a lane, and a
  page of a cold shard walks 512 records for a few bytes. So the scheduler let a hundred such pages into one round.
- **That the benchmark measured the servers.** With three threads for each reader it took 14 GiB, and its generator ran seconds late.
