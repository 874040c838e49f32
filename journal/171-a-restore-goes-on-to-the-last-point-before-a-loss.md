# A restore goes on to the last point before a loss

| | |
|---|---|
| Date | 2027-01-02 |
| Status | In use. It corrects [113](113-a-backup-dates-its-trims.md). |
| Code | `crates/protocol/src/keep/archive/restore.rs`, `crates/node/src/restore/mod.rs`, `testing/sim/src/check/archives.rs` |
| Repeat | `cargo test -p sennit-sim --test buckets --test bucket_losses restore` |

## The problem

Outside testing flipped, cut and deleted one file of a backup at a time. Any damaged object or manifest failed the whole restore (BUG-205), and a deleted file of cutoffs brought trimmed entries back with no word (BUG-204).

## A lost object

| Option | Why not |
|---|---|
| Skip its records, and restore the rest | Effects would lack their causes, and atomic appends their halves. A ledger would be wrong, and nobody could tell where. |
| **End its stream there, and choose the cut as ever** | An old loss costs everything after it, so the operator must ask with `--accept-loss`. |

The backup is read a second time only once a copy has met a loss, so a sound restore is no slower.

## Lost cutoffs

A listing cannot show that a file is missing. So each manifest now has all of its lane's trims, and the epoch of the last. If that is inside the cut, as it is unless the trim was in the last seconds,
no other file is needed. Otherwise the dated files are used as before, and the restore names each shard that they leave less trimmed than the manifest does.

Manifests and cutoffs are written twice. Keeping the previous manifest would have been free, but a restore from it would lose entries and undo trims in silence.

## What the simulator had not checked

It skipped the checks for loss and order in every seed with retention or trims, because the restored cluster went on trimming. It now restores such a cluster without its retention, and excuses only
what had expired when the backup was copied, or was trimmed inside the cut. It then restores it again with its retention.

Planted bug 201 survived because its test never made a tombstone: the one entry that it trimmed compressed to nothing, so no compaction paid. The test now asserts that the restore met one.
