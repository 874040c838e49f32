# A backup dates its trims, so that a restore can leave out the later ones

| | |
|---|---|
| Date | 2027-01-01 |
| Status | In use. It corrects [112](112-a-restore-cuts-at-epochs.md), and is corrected by [171](171-a-restore-goes-on-to-the-last-point-before-a-loss.md). |
| Code | `crates/protocol/src/keep/archive`, `crates/storage/src/archive/writer.rs` |
| Repeat | `cargo test -p sennit-sim --test buckets` |

## The problem

A state machine writes a snapshot, and then trims its log behind it. A manifest is written within 2.5 s, but entries are uploaded every 10 s. So a backup
usually had the trim before it had the snapshot. A cluster restored from that moment had neither the log nor the snapshot. A second reader of the code found this.
The simulator had not, since its check of a restore excuses any entry of a seed that trims.

So a restore must keep [O5](../docs/PROTOCOL.md#object-storage).

## Options

These were compared by argument.

| Option | Why not |
|---|---|
| A trim waits for the uploads | A failing bucket would stop trims. |
| Undo all of a shard's trims if its last is beyond the cut | It brings back entries that were trimmed long ago. |
| Keep recent trims in the lane's state until the backup has passed them | No lane knows how far the others' manifests have got, so the list has no bound. |
| **A file in the bucket for each change, named by its epoch** | They add up as objects do, and retention deletes them with those. |

A client brings a lane up to the region's end before it trims, so the lane's epoch covers every cause. With a bucket the trim counts as an entry of that epoch.
The epoch is then closed and uploaded even in an idle region, and `status` shows a lag until it is.

Compaction does not wait for the bucket, since a trim must free a full disk while the bucket is down. So an object can hold a tombstone from beyond the cut.
The restore then raises that shard's cutoff, so that what is left can be read, and says so.

## What else that reading found

| Fault | Fix |
|---|---|
| A head uploaded for itself when the others failed to, and then checked its own upload. With a folder that only it had, the others evicted their copies. | Two nodes must see a lane's first object. |
| A bucket that was emptied, swapped, or given a lifecycle rule still "had everything". | Each head looks for each stream's oldest object when it starts, and once a minute. |
| A restore from a running cluster failed if a manifest was replaced between the listing and the read. | It lists again. |
| No seed with a bucket had [staggered origins](133-origins-are-staggered.md). | A third do. |
