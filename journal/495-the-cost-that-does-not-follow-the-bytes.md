# The cost that does not follow the bytes

2027-01-08. Status: small cuts adopted, and the targets are still missed. Code: `ship/mirrors.rs`, `keep/retention/` and `state/` in `protocol`, `peer/link.rs` in `node`, and `readiness.rs` in `transport`.

## The problem

`light` takes 3.5 cores for 3% of `main`'s entries, so a third of `main`'s ten cores is fixed. This is where it goes, in percent of all the servers' CPU, at a9c94f46:

| | `trickle` | `light` | `many-nodes` |
|---|--:|--:|--:|
| The protocol, with its wake-ups of other threads | 39 | 40 | 30 |
| The sockets and sleeps of its thread | 28 | 30 | 56 |
| The bulk thread | 17 | 16 | |
| The log's threads | 10 | 11 | 9 |
| The control thread | 6 | 2 | 6 |

No function of ours is above 1.5%, and the hot lines are first touches of a row, a record or a block. `trickle` wakes a thread about 300 times for each append, and `light` wakes each node's threads 11 times in an interval. A tick costs a node 0.3 ms.

## How it was measured

The machine was busy, and runs in turn differed by more than any change gains. So two builds ran at once on the same six cores, each under `perf record -g`, and their samples were compared. Page faults were left out.
To fit, a scene was slowed: a quarter of the rate, say, with `tuning.round` and `tuning.epoch` four times as long. That overweighs ticks as much. Each figure is one pair of runs, and totals are good to about 2%.

## What was adopted

| Change | What it saves by itself |
|---|---|
| A link writes at once, and does not wake its task, which polled eight sockets for acks | 1.8% of `light` |
| A stream polls its spare sockets only when one has woken | 1.1% of `many-nodes` |
| Copies are scanned only after an arrival or an fsync, and a heap chooses the next | 0.5% of `light`, and 1.1% of `many-lanes` |
| A busy node with room trims twice a second, and not ten times | About 1% of `main`, estimated. Each trim held up a start for about 1.5 ms. |
| A checkpoint looks up a table's rows before it encodes them | 28% of that work, which took about 8 ms with 20,000 shards |
| A checkpoint skips finished decisions, and touches a record before it walks that | About 40% of that work, which was 4% of the engine at 2 million a second |
| Lanes with many shards log their totals in different ticks | No CPU. It spreads a stall of each second. |
| Retention works out what is shipped once in a tick. A number is encoded in one step. An original record is known to be no gap. | Nothing that could be measured |

Rarer trims free segments in bursts. The store then kept only one spare file, so they cost 3% more than they saved, until it kept more.

## Tried, and not kept

| Option | Result |
|---|---|
| A stack of freed blocks for each thread, in front of mimalloc: as a list (6b9e5ceb), or an array (f20204e8) | The allocator fell from 8.8% of `light` to 6.3% and 5.3%, but the total fell by only 0.5%. The cache misses moved to the blocks' users. |
| `mi_malloc` in place of `mi_malloc_aligned` | The allocator took 8.2%. |
| The program's code in huge pages | No gain |
| Bulk links on the engine's thread | 7% of `light`, and 12% of `trickle`. But a backlog would then delay appends, and in `main` the two need more than 0.8 cores. |
| Deleting [the idle mode](160-an-idle-server-skips-ticks.md) | An idle cluster of nine nodes took 0.28 and 0.31 cores, where it takes 0.18 and 0.21. The mode stays. |

## On a machine to itself

One build with switches ran on a 32-core VM whose host was slow. Each cell is server cores in two rounds of about 6 s. The variants of the first three scenes ran at once, which inflates them all. `main` ran alone, and has its append p99 in ms.
All rows but the second have the allocator's stacks.

| | `light` | `many-nodes` | `trickle` | `main` |
|---|--:|--:|--:|--:|
| All the changes | 4.56, 4.55 | 7.59, 7.37 | 1.74, 1.55 | 11.1 (22), 9.9 (12.6) |
| Plain mimalloc, as adopted | 4.60, 4.63 | 7.66, 7.46 | 1.75, 1.57 | 12.5 (32), 10.1 (13.6) |
| Without the two changes to links | 4.62, 4.73 | 7.82, 7.71 | 1.76, 1.57 | |
| Ten trims a second | | | | 12.0 (22), 10.0 (13.2) |
| Ticks on the turn | | | | 11.4 (16.6), 10.4 (15.1) |
| A tick waits for the start's records | | | | 11.6 (17.4), 10.1 (12.9) |
| Bulk links on the engine's thread | | | 1.59, 1.39 | |

`main`'s differences are within its noise. In its first round some engines passed 0.8 cores and [took their own threads](353-a-busy-engine-has-its-own-thread.md), so a slow host costs more than its slowness.
With 20,000 shards, one run had a p99 of 11.3 ms, where [461](461-the-figures-of-0.5.md) has 13.5. The client had changed too.

## Not built

| Idea | The most that it could save, by estimate |
|---|---|
| Not ending a record early at an admission (L5). Those are a fifth of the work of making records. | 3% of `main`. Either the admission or the draft's entries would wait an interval more. |
| Shipping an epoch only once it closes entries. At a trickle, about half only admit. | A fifth of `trickle`. Every member of every lane would have to hear which epochs those are. |

Neither reaches a target. What remains is paid for each record on nine nodes, so only one record for all the lanes of a replica set would change it much. That needs a new stored format.
