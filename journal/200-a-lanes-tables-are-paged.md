# A lane's large tables stay encoded, in immutable pages

2027-01-02. Status: adopted. Code: `crates/protocol/src/state/paged_map.rs`, `state/paged_queue.rs`, `state/dedup/numbers.rs`, `log/catch_up_parts.rs`. The bug is [BUG-361](bug-361-a-full-lane-state-stalls-the-region.md).

## The problem

A lane's state is encoded at each checkpoint, encoded and decoded for each new member, and cloned for each new head, all on the protocol thread.
Clients decide how large it is. With 80,000 writers in each of 16 lanes, one such step took longer than `failure_timeout`. The node was replaced, and that caused more such steps.

## The options

| | For | Against |
|---|---|---|
| Runs beside the state, as [for keys](72-keys-in-immutable-runs.md) | Checkpoints and catch-ups are small too. | A key is written once and expires. A writer's row changes and a name never expires, so runs need merging. A new head would take no append until it had fetched them, and a lost run would lose fences. It cannot work before an upgrade is finalized. |
| Encode on another thread | No format changes. | It needs a cheap snapshot, which is most of the problem. |
| **Keep the rows encoded, and share them** | The table says exactly what it said before, so no invariant changes. It helps at version 4 too. | The bytes are still written and sent, though not by the protocol thread. |

We chose the last, since it cannot make deduplication less exact. The first is still right for one table: see [what is left](bug-361-a-full-lane-state-stalls-the-region.md#what-is-left).

## The design

A `PagedMap` keeps its last 4,096 changed rows *open*, in a hash table, or fewer if they are large. The others are *closed*: encoded and sorted, in immutable pages of 3 to 6 KiB.
Large rows are closed [only gradually](bug-521-each-append-decoded-thousands-of-receipts.md).
A clone shares the pages. An encoding is a `Rope` that points to them, and only the disk's job or the socket copies it. Decoding slices them out of the message. So each costs one reference count for a page.

The queue of tags is kept in the same way, with only its two ends decoded.
Trims, cutoffs and archives look shards up all the time, so the rows of `ShardStamps` have a fixed width. A page is searched and changed in the form in which it is stored and sent.

A catch-up whose state is over 1 MiB is offered, and then pulled 1 MiB at a time. The receiver handles the whole as a message that was delayed, so replication has no new state to reason about.

A named writer's 4,096 numbers are packed as gaps, with a count for equal ones. They take a few bytes if they rise evenly, and about a byte each if they rise by less than 128.

Forgetting old writers and shedding receipts each take a pass over one table. All lanes fill at the same rate, so they used to take that pass in the same step. Now each of 16 has its own threshold.
During an upgrade, replicas of a lane may therefore forget at different times. Each table is sound by itself (D3), whatever another has forgotten.

Version 4 has plain lists. Until an upgrade is finalized, a node converts to and from them with a pass over the rows, but sorts nothing and builds no tree.
