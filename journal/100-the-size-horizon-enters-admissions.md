# The size horizon can lie inside an admission

2027-01-01. Status: current. Code: `crates/protocol/src/keep/retention/size.rs`.
To repeat: `cargo test -p sennit-sim --test kept`, and `cargo run --release -p sennit-sim -- --from 3 --step 8 --seeds 6000`.

## The problem

Four seeds of 48,000 ended with a disk that was full for good. Each kept 512 KiB under a quota with 768 KiB of room. In the two that
we examined the region's log was about 670 KiB, and nothing was held back for another region.

[The horizon](70-a-lane-commits-its-trim.md) was a local stamp, so remote entries could go only as a whole admission. When one
lane is late, a whole backlog is admitted at once. It then stayed until `retain_bytes` more had followed it, and the disk that it
had filled refused those appends. A split may leave a quarter of the disk from each region, so this does not depend on scale.

## The options

| Option | Why not |
|---|---|
| End a local extent wherever it has admitted much (4f3f145, now removed) | It separates small admissions, but cannot divide a large one. Compaction joins them again. |
| Limit the bytes of an admission | It limits the speed of a heal, and one remote epoch can still be too large. |
| Keep `retain_bytes` out of the room that a split may fill | A split would refuse appends two or three times sooner. |
| **Let the horizon be any place in the region's order** | Chosen. |

## The decision

A place is one stamp for each origin. Each head reports the sizes of its streams separately, and no longer merges them. The epoch
lane's head adds them up at a place. It leaps along the local records that were sampled, then reads its own next admissions, and
searches by stamp inside the first that cannot go whole. In the script, a region that is to keep 256 KiB kept 406 KiB, and now keeps under 288 KiB.

The simulator's check had the same coarse idea of the order: it counted nothing of an entry's own admission as following it. It now counts
what promise 10 says, which is all that follows the entry in the region's order.

## What is left

If the epoch lane's head lacks those admissions, the horizon moves only by sampled records until it has them.
