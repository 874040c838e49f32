# One version on the wire, and every format on disk

2027-01-08. Status: adopted. Code: `crates/wire/src/version.rs`, `crates/protocol/src/state/legacy.rs`, `crates/storage/src/archive/legacy.rs`, `testing/stored`.

## The problem

Release 0.4.0 could run beside 0.3.0, node by node. That took 57 comparisons with version 5 in 30 files. Most carried a fix back to version 4, by hiding it in a field that 0.3 ignored.
The server even imitated 0.3's bugs, so that the simulator could show them. Five known issues existed only in such a cluster. And one number covered sockets and disks, so no message could change without a new format.

## The options

The costs are a design review's estimates. Only the second was built.

| Upgrade from 0.4.0 | Cost | What users see |
|---|---|---|
| Stop all, and start all | Nothing | Every region is down at once |
| **A region at a time, with other versions as a split** | A test, and a line in `status` | One cold start in each region, and stale remote entries until the last |
| A region at a time, with entries flowing | 1,500 lines, or no change to shipping | No staleness |
| Node by node | 3,000 to 5,000 lines | No downtime |

The second needs no new protocol: the handshake already refuses another version, and a split is a fault that the system must bear anyway.

## What was done

- **Three numbers on one scale.** `Append` is both a request and part of stored state, and a `since` mark has one number. Three scales would need three kinds of mark.
  The format may not be above the peers' version, since nodes send each other states. A finalized peer version is kept in the hard state, so it can rise without the format. No test raises it alone.
- **A folder becomes format 6 as it is opened.** Waiting for `finalize` would keep a rollback, but every new feature would need a gate.
- **Format 4's encoders are compiled only for tests.** We meant to delete them. But the model checker compares states by those bytes, since equal tables can be paged differently.
- **Recordings by the real programs** replace the imitation of 0.3. They are tar.xz files, since the folders have over 100 MB, nearly all of it padding and replicas.

## What went wrong

- A restore raised a new folder's version without asking, which is a panic once a folder begins at the newest. Sixty scripts showed that at once.
- Two tests had used `finalize` only to cause a checkpoint. Causing it directly changed what was in flight, and found [BUG-1620](bug-1620-a-head-that-hung-in-a-checkpoint-kept-its-lanes.md).
- To record an open reservation, we first paused one of two lanes' heads. That leaves none, since a coordinator reserves nothing on its own lane. It takes three lanes on three nodes, with two of them paused.
- One recording of evicted entries had none: compaction had squeezed 6 MB into 9 KB, which the script took for eviction. The check that a read fails without the bucket caught that. The script now refuses packs there, and that one was recorded again.
