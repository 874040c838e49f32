# Atomic agreement is batched by record, and followers do not decode it

2027-01-01. Status: adopted. Code: `crates/protocol/src/atomic/`, and `reserve_slots` in `crates/protocol/src/head/mod.rs`. Repeat with
`sennit bench` on `workloads/targets/only-atomics.toml`, `atomics-one-shard.toml`, `cost-1m.toml` and `no-atomics.toml`.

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
| One lane's record | 16 | about 140 |

Skew raises the first two rows for the hottest lanes, and at 2% of a million a second they are fifteen times smaller still. Only the record
is large enough. So each append keeps its own attempt, slots and stamp, the agreement itself is unchanged, and the rest goes by record:

- A record has one batch of slots and decisions, which names the oldest record with anything still open. Replicas keep the records from
  there on, undecoded. They read them only to become the head, to write a checkpoint, or once 64 have piled up behind a stuck agreement.
- A decision whose entry is in the same record points to it, and does not repeat the payload.
- Steps are encoded as they are made, into one buffer for each lane, and wait for their commit in that form.
- The head has one table of slots and one of decisions, and finds a retried append by its stamp.
- Slots are stamped as their record is finished, and not as their proposals arrive. They then hold back nothing in that record.

Patches 88 and 89 in `planted/` break the two new rules. The scripts and the model checker also compare what a replica keeps with what
reading every batch would give.
