# An erasure replaces every file, and leaves blanks

2027-01-10. Status: in use. Code: `crates/protocol/src/keep/erasure`, `crates/storage/src/store/purge.rs` and `archive/rewrite/erase.rs`.

## The problem

Nobody could honour a demand for erasure. Compaction and [rewrites](691-rewriting-objects.md) take dead entries only where that pays, and in one region. 691 ends with a design, from which this differs as below.

## Blanks

An offset counts the other regions' entries before it, in an order that differs by region, and a restore makes every region from one bucket ([BUG-3786](bug-3786-a-restore-moved-offsets.md)).
So an erased entry becomes a *blank*: a tombstone for that entry alone, as pages already had for held entries. Compaction treats it as an entry, so a later trim or retention still joins it with its neighbours.

Shards are then always trimmed under a hold, and nobody works out which entries could go altogether. The same blanks let a plain trim free a bucket with several regions.

## The order

| Question | Answer | Instead of |
|---|---|---|
| What is kept? | A place for each topic and shard, which only rises. | Orders with ids. A daily erasure would fill any limit on their number, and a repeated request would need its id. |
| Where does a topic end? | Each region fills in its own place, once its lanes refuse the topic and have no atomic append for it under way. | The epoch of the deletion. Lanes take entries until they hear of that, and a participant never checks. |
| When may bytes go? | Once every region has admitted the entries (T4), and the backup has the order (O19). That is committed once, for disks and bucket. | A check in each compaction and each lane |
| Who knows that it has finished? | The epoch lane's head works it out from the inventories, each time that it is asked. | A count that is committed. An old disk, a new node or a new bucket would each need an event to lower it. |
| What does a restore do? | It keeps the order, even from beyond its cut, and the new cluster carries it out again. | Undoing it like a trim, which would show the entries again |

## The disk

691 would have compacted the files that overlap the entries' epochs. That misses four places: records that were never committed, an atomic entry's bytes in its coordinator's changes, open decisions in
checkpoints, and the tail of a recycled file. No index has any of those. So a purge replaces **every** file that is older than itself, and then lists the folder.

That is right only if no new file gets the bytes again, as from a peer that has yet to purge. The first idea was a second pass, once all had finished. But a disk can come back from the past at any time.
So the store keeps the rules, and blanks each committed record as it stores or uploads it. Live traffic is beyond every place, which one comparison shows.

A tail must be stored as it is, so the purge waits for an old one, and begins again if one is staged. A node that has left a lane keeps that lane's open decisions for ever, so checkpoints leave out their erased bytes.

**The price is one pass over each disk, for one entry or a billion.** Packs could be skipped by their directories. That is not built, since a busy node has mostly segments.

## The bucket

Objects now lack their records' changes, so a directory lists every shard whose bytes an object has. A pass rewrites each object with an erased entry, and each that a repair has cut into, which
[BUG-4486](bug-4486-a-rewrite-deleted-an-object-that-still-held-records.md) had left. It then lists the same range, and deletes the *strays* that no search leads to.

The lane has finished only once a whole pass finds nothing. That costs a second reading of the directories, and spares every argument about what a rewrite, a repair or a failover may have left.

## How it is tested

Each entry has a mark, which is sought in every file and object, decompressed, at the moment when `status` first says that the erasure has finished. The simulator's scripts do so amid crashes, both kinds of split, restores, old disks and new regions, and a process test does on real files and in versitygw. A third of the seeds of `lifetimes` erase.

Those seeds catch planted 4343, 4592 and 4593, and scripts catch 4591, 4594 and 4595. At first nothing in the simulator caught 4591, a disk that is called purged at once, since the pass over a bucket always took longer. So one script has no bucket.

## What is left

- An erasure that is ordered while disks are being purged begins that again, so a steady stream of orders keeps them all unfinished. A large disk needs them in batches.
- The objects before an accepted loss are not rewritten, and the erasure waits for retention.
- Atomic entries' other shards are found by the command, which reads the entries first. It cannot for a topic that is already deleted, or for trimmed entries. Servers see them too late, since compaction may have come first.
- A lane that is overruled to a log with a decision from which a checkpoint had taken the bytes sends an empty entry to a participant that was overruled too. In the script of that, no reader gets it ([900](900-an-independent-test-before-0.7.0.md)).
- Python and HTTP have no call for it.
- It has not been timed on a large disk, or under load.
