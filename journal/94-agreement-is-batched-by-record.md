# Atomic agreement is batched by record, and followers do not decode it

2027-01-01. Status: adopted. Code: `crates/protocol/src/lane/atomic/`, and `take_proposals` in `crates/protocol/src/lane/head/mod.rs`. Repeat with
`sennit bench` on `testing/workloads/targets/only-atomics.toml`, `atomics-one-shard.toml`, `cost-1m.toml` and `no-atomics.toml`.

## The problem

An atomic append cost 17 µs of CPU over all replicas, against 1 µs for a plain entry. A profile of `only-atomics` had no peak. Each append
was put into a dozen hash tables and taken out again: its slots and its decision were decoded and applied by the head, by the head's
committed state, and by each follower. Its payload was logged once more in the decision, so disks took 14 times the payload.

Under overload it was worse. To answer one retry, the decider searched all of its unfinished decisions, up to 2,048 of them.

## What can be batched

The plan was to batch them as plain appends are, from the client's request to its acknowledgement. But appends can share an attempt only if
they touch the same lanes, or else a dead lane holds up appends that have nothing to do with it. By calculation, at 300,000 a second over
16 lanes, with a record every 2 ms:

| Unit | How many there are | Appends or steps in each |
|---|--:|--:|
| A decider, with one other lane | 240 | 1.3 |
| A decider, with two others | 1,680 | 0.2 |
| One lane's record | 16 | about 180 |

Skew raises the first two rows for the hottest lanes, and at 2% of a million a second they are fifteen times smaller still. Only the record
is large enough. So each append keeps its own attempt, slots and stamp, the agreement itself is unchanged, and the rest goes by record:

- A record has one batch of slots and decisions, which names the oldest record with anything still open. Replicas keep the records from
  there on, undecoded. They read them only to become the head, to write a checkpoint, or once 64 have piled up behind a stuck agreement.
- A decision whose entry is in the same record points to it, and does not repeat the payload.
- Steps are encoded as they are made, into one buffer for each lane, and wait for their commit in that form.
- The head has one table of slots and one of decisions, and finds a retried append by its stamp.
- Slots are stamped as their record is finished, and not as their proposals arrive. They then hold back nothing in that record.

Patches 88 and 89 in `testing/mutants/` break the two new rules. The scripts and the model checker also compare what a replica keeps with what
reading every batch would give.

## Figures

Six nodes on a 32-core VM (AMD EPYC), with default settings and logs on tmpfs. Each cell has three runs, old and new alternately, of 9 s after 8 s
of warm-up. "Before" is the same commit with these changes reverted, so both have the beat of [91](91-batch-once-at-the-head.md).

| | Target | Before | After |
|---|---|---|---|
| `only-atomics`, thousands a second | 300 | 279, 276, 298 | 300, 300, 300 |
| Its p99 (ms) | 25 | 5,177, 4,293, 2,310 | 37.6, 36.6, 38.9 |
| Its disks, in times the payload | | 15.1, 15.5, 15.7 | 12.3, 12.4, 12.4 |
| `atomics-one-shard`, p99 (ms) | 25 | 21.5, 20.6, 21.9 | 20.2, 19.6, 20.1 |
| `cost-1m`, cores | | 5.98, 5.78, 5.87 | 5.76, 5.28, 5.57 |
| `no-atomics`, cores | 90% of `cost-1m` | 4.88, 4.74, 4.93 | 4.55, 4.92, 4.82 |
| `cost-1m`, delivery p99 (ms) | under twice `no-atomics` | 35.3, 32.8, 31.9 | 30.5, 28.2, 30.9 |
| `no-atomics`, delivery p99 (ms) | | 12.9, 14.5, 14.7 | 11.7, 13.1, 13.5 |

**Three targets are missed.** Only atomic appends keep up, but at a p99 of 37 ms. The 2% take about 13% of the CPU (7 to 21% from run to run),
and multiply delivery p99 by 2.3.

The latencies have one cause. An atomic append is three commits in a row, each of which waits for a beat and four or five rounds, and
a reader cannot get it sooner than that. Atomic entries are 4% of deliveries, so they set the p99. To do better takes two commits, which
means that every lane prepares the payload in parallel. That is another agreement, and we did not want to replace one that has passed every check.

## What else was tried

Each figure is from one or two runs of 5 s.

| | `cost-1m`, cores | Its atomic p50 (ms) | `atomics-one-shard`, p99 (ms) | `only-atomics`, p50 (ms) |
|---|---|---|---|---|
| Steps are sent at once (chosen) | 5.46, 5.35 | 17.5, 16.6 | 20.6 | 24.7 |
| Steps and receipts wait for another write to the same peer (`ce9280e`) | 5.05 | 21.6 | 33.5 | 30.0 |
| Only receipts wait | 5.51 | 17.8 | | |

So about half of what the 2% cost is socket writes of their own. Sharing those would nearly meet the target for CPU, and would miss another for latency.

## Wrong guesses

- **That the hash tables were most of the cost.** On this VM an append still takes 27 µs, flat out. The threads sleep between rounds and find
  their caches cold, so each message and allocation counts, and no function of ours is above 3%.
- **That stamping slots last would take a whole beat off delivery.** It took 0.5 to 3.6 ms off the median, and nothing certain off the p99.
