# Objects that are mostly dead are rewritten

2027-01-10. Status: in use. Code: `crates/storage/src/archive/rewrite.rs`, and `reclaimer.rs`, `backup_wait.rs` and `sweeper.rs` in `crates/protocol/src/keep/archive`.

## The problem

[One topic that was kept for ever kept every object](bug-4343-a-deleted-topic-stayed-in-the-bucket.md).

The first plan had a simple half: delete the objects whose entries are all dead. That is wrong. An object also has its records' headers, the admissions that order other lanes' entries, the totals that offsets need,
and the directory through which searches reach older objects. So even a wholly dead object needs a small successor, and one mechanism does both.

## The design

| Question | Answer | Instead of |
|---|---|---|
| What is the new object? | A *replacement*, as after a loss, with the tombstones that compaction would leave. Up to 64 neighbours become one. | A table of redirects in the lane's state, which would grow with every rewrite |
| Which objects? | Those in which at least half of the entries' bytes are dead, by the directory's list of shards. So no more is written than is freed. | A fifth, as on disk, which writes four bytes for each that it frees |
| Where to look? | The lane's state has the ranges of epochs that cutoffs have passed since the last look. | Going round all objects, which takes days in a large bucket, and never rests |
| Who does it? | The head, in a job of its own. Only the check and the commit take the stream's turn. | The uploader, whose stream would have had no backup meanwhile |
| When is it safe? | Once no restore can undo the cutoffs (O19). The head asks every lane's head how far its manifest goes. | A delay, which is wrong whenever one lane's uploads lag |
| What is deleted? | The names that were listed before the commit, once a manifest has the rewrite and the bucket is seen to have it (O3). | Everything else in the range, by which a deposed head could delete its successor's object |

**The tree.** A replacement makes roots of all that leads to it. That was harmless for rare losses, but scattered rewrites would add roots for ever. So a rewrite takes the earlier roots as its children, until each root
that is left leads to more records than all the later ones. It weighs them by records, since the stored sizes of subtrees count superseded objects twice.

**A rewrite stays right while uploads go on,** since it names only earlier objects. An upload does not stay right across a rewrite, so a rewrite is committed between two uploads. A repair ends the pass.

Against versitygw, with `upload_after` at 3 s, deleting a topic of 1,000 MB took the bucket to 0.65 MB within 9 s. That downloaded 1,006 MB in 363 GETs, and uploaded 0.66 MB. One of 100 MB took as long, and 193 GETs.

## Where it meets other features

| With | What happens |
|---|---|
| A region that is down or cut off | Only epochs that every living region has admitted are freed (T7). The rest stay noted. Retiring the region frees them. |
| A new region | It gets tombstones from the bucket as it would from a pack. |
| A trim in a cluster of several regions | Its entries leave blanks. See below. |
| A trim's hold | Held entries stay, and the end of the hold notes their epochs again. |
| A restore | It waits as above. With `--accept-loss` the cut can fall earlier, and those shards are then named as overtaken. A restored cluster examines everything once. |
| A loss in the bucket | Nothing is rewritten, and no superseded object is deleted, until it is repaired. A repair notes its stream's epochs again. |
| An accepted loss | The stream's objects before it are left alone, since only a listing leads to them. |
| A lost directory | A listing then finds an older one, which may name superseded objects. Their rewrites stand in for them, and are uploaded again. |
| A split | A lane counts as backed up for the epochs before its first. |
| A full folder | A rewrite needs room, and fails until the next pass. Only a trim frees a full folder. |
| Objects from before format 8 | They are downloaded to be weighed, if their directory allows that anything in them is dead. |

## Trims in several regions

The first version dropped whatever compaction would, and 144 seeds passed. The script of [BUG-3786](bug-3786-a-restore-moved-offsets.md) then failed. A region erases a trimmed entry from its disks if no kept entry comes before it *in its own order*.
But a restore makes every region from one bucket, and in another's order that entry may follow a kept one, whose offset then moved. So with several regions, a rewrite at first left trimmed entries until they expired or their topic was deleted.

There were two ways to free them. [830](830-erasure.md) built the second.

- Drop an entry only if every kept entry of its shard depends on it. That needs the other origins' cutoffs, which a stagger puts in other lanes, and their old dependencies.
- Leave a tombstone for each entry, as a page does for held ones, so that they can still be counted. `Tombstone::regions` would need a flag for that, and compaction, pages and `mended_by` must not join them. This is the better one, and `erase` needs it.

## What is left

- Dead entries stay while they are less than half of their object.
- Each pass under steady expiry leaves one small object, and nothing joins those later.
- An upload that failed after its object was stored is deleted only by a trim, or if it ends inside a later rewrite. So are superseded objects that someone copied to a new bucket.
- `retain_bytes` goes on counting rewritten objects at their first size.

## The first design of `sennit erase`

[830](830-erasure.md) says what was built, and why it differs.

It is a trim, a forced rewrite, and an account of copies.

1. **The order** is an entry of the catalogue: an id, a topic or shards, and a place. So it reaches every region and later ones, and outlives retention. Each region's epoch lane carries it out as a trim with no hold. It needs a grant of its own.
2. **Each lane** commits the id with the epochs that its cutoffs passed, as a third set beside `earlier` and `later`. In those, `Examination` takes any dead byte as worthwhile, and also supersedes every listed name that no search leads to.
   A rewrite already drops records' changes, which can hold an atomic entry's bytes. Objects before an accepted loss are reported.
3. **Each disk** rolls its segment and compacts all that overlap those epochs, whatever that frees, and drops the changes too. It then says the newest id that it has finished, in its inventory. A disk that returns says an older one, so it is waited for again.
4. **O19 still holds,** so the restorable point passes the order before any byte goes. A restore from an older copy of the bucket cannot know of it, and that is reported as a former prefix.
5. **It is done** in a region once every lane has deleted what it superseded, and every node that is not forgotten has said so. `status` lists the lanes and nodes that it waits for, and what it cannot reach: an atomic entry's other shards, snapshots, groups' results, and a bucket that has versions or locks.
