# Clients aim for the group commit, which nodes align by the wall clock

2027-01-01. Status: in use. It extends [91](91-batch-once-at-the-head.md). Code: `crates/protocol/src/flow/interval.rs`, `crates/client/src/machine/cadence.rs`.
Repeat with `sennit bench` on `cost-1m.toml`, `lanes-6.toml` and `lanes-48.toml`, in `testing/workloads/targets`.

## The problem

An append waited twice: up to 2 ms in its client, and then up to 4 ms for its head's group commit. Each step of an atomic append waited again, for half an interval on average.

Now a receipt says how long its batch waited, so the client can send one batch just before the next group commit, with no common clock. Intervals begin on multiples of the wall
clock, so a step that one group commit releases is in time for the next, on any node. For that, an interval is `tuning.round` or half of it, and nothing between.

## Options at 1 million a second

Each row is one 4 s run of six nodes on a 32-core VM (AMD EPYC), with logs on tmpfs. Runs of one design differ by up to 0.4 core.

| Option | Cores | Append p99 (ms) | Atomic p99 (ms) | Delivery p99 (ms) |
|---|--:|--:|--:|--:|
| Target | 2.5 | 10 | | |
| Before | 3.71 | 10.1 | 23.3 | 23.6 |
| Aligned and aimed, with 16 rounds in an interval | 4.14 | 9.6 | 19.7 | 16.6 |
| The same, on another VM | 3.73 | 9.0 | 18.8 | 16.8 |
| 8 rounds | 3.44 | 9.9 | 21.6 | 58.4 |
| 8 rounds, and clients do not aim | 3.54 | 11.4 | 23.2 | 22.0 |
| 8 rounds, and clients aim with half the margin | 3.40 | 10.6 | 22.0 | 20.7 |
| 6 rounds, with half the margin | 3.42 | 11.5 | 27.4 | 27.4 |

We chose 12 rounds, between the two that met the p99. That value has not been measured itself, and nor has the final code of [161](161-the-engine-moves-between-threads.md) at this load. The 58.4 ms is not explained.

## What is still missed

- **2.5 cores.** The gain is in latency, and hardly in CPU. Even with six lanes it takes 2.9 cores, of which 0.6 is the threads that write the log.
- **48 lanes for 15% more than 6.** With 8 rounds they took 4.40 cores against 2.87, which is 53% more, nearly all of it on the engine's thread. A round's messages for
  one peer or client now share a buffer, and a head has one buffer for atomic steps in place of one for each lane. That changed little. Each lane still has its own
  request, receipt, record and acknowledgements. One request for all of a node's lanes was not built.
