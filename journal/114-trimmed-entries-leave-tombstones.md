# A shard is trimmed by a cutoff, and its entries leave tombstones

2027-01-01. Status: adopted. Code: `crates/wire/src/cutoff.rs`, `crates/protocol/src/keep/retention/cutoffs.rs`,
`crates/protocol/src/repair/tombstones.rs`, `crates/storage/src/store/cutoffs.rs`, `crates/client/src/machine/trim.rs`.
To repeat: `cargo test -p sennit-sim --test trims`, and `cargo run --release -p sennit-sim -- --from 4 --step 13 --seeds 2000`.

## The problem

[A lane's trim](70-a-lane-commits-its-trim.md) drops whole records from the front of a stream. A record holds entries of many shards, so an application
could not let go of one shard behind a snapshot.

## The design

A lane commits a **cutoff** for each shard and origin. Entries at or below it are replaced by a **tombstone**: in a page as it is sent, and on disk when
compaction next rewrites them. One tombstone stands for all that a shard lost in one record or bundle.

The invariants T1 to T5 are in [PROTOCOL.md](../docs/PROTOCOL.md#retention). The simulator checks T1 in `Kept::judge_cutoffs`, T2 and T5 in
`cutoffs::judge_disks`, T3 by the checker's lineages, and T4 by the other regions' final reads.

Promise 3 is about appending: an atomic entry is trimmed from each of its shards separately, as retention has always done across lanes. Promise 4 holds because a reader
that would miss a cause is told first. A read from the oldest entry has asked to miss it.

## How a reader is told

These were weighed on paper.

| Option | Why not |
|---|---|
| Fail any read that begins below a cutoff | A quiet shard's bookmark would expire with nothing lost, and so would a read of a new topic from its beginning. |
| Work out each shard's newest dropped entry first, as a lane's trim does | That takes a scan of the history, which may be on other nodes, before a trim can be answered. And a node with old state would serve a rewritten record as if it were whole. |
| **Tombstones** | Each shard takes about 30 bytes in each bundle that it has lost entries from. |

With tombstones the data says what it has lost, wherever it is copied. A node that has yet to hear of a cutoff can only serve too much.
The search for the last N entries counts a tombstone as an entry, which makes it fail exactly when it should. The search for a time needed no change.

## One region, or all

| Option | For | Against |
|---|---|---|
| Everywhere, as each region admits the order | A standby region frees its disk by itself | A follower that is catching up after a split loses the entries just as they arrive. It would also need the order to name the snapshot that it waits for. |
| **Only the asking region** | Nothing is deleted where nobody asked. Whoever trims has read the snapshot there. | Each region needs its own trim. |

## Finding what to compact

An index does not say how much of a shard lies below a stamp. So a cutoff only marks the files that it has moved through, and compaction's
[sample](103-compact-only-where-it-pays.md) is packed twice, with the cutoffs and without. The ratio is exactly one if nothing would go, so a restart rewrites nothing.

## A wrong guess

We took T4 to be enough: a region that has admitted a record does not ask for it again. But a bundle is sent whole, so after a split it can begin
before the record that was asked for, and the newest copy of a record wins. One region's trim would then have overwritten another's entries. A repair from
another region would have done the same. This was found by reading the code, just after it was first committed, and about one in fifty of the seeds with trims reaches it. T5 is the fix.
It costs a pass over the entries' headers at the one node that takes a record from another region.
