# The bucket is a holder that can fail

| | |
|---|---|
| Date | 2027-01-02 |
| Status | In use. It corrects [111](111-a-lane-commits-its-objects.md), and is corrected by [172](172-only-an-operator-marks-a-bucket.md). |
| Code | `crates/storage/src/archive`, `crates/storage/src/store/eviction.rs`, `crates/protocol/src/keep/archive`, `plan_cache` in `crates/protocol/src/keep/history/plan.rs` |
| Repeat | `cargo test -p sennit-sim --test bucket_losses`, and `cargo run -p sennit-sim -- --seeds 1000 --from 7 --step 14` |

## The problem

Entry 111 treated the bucket as a second trim: what a lane had committed to it needed no other copy, ever again. Outside testing lost acknowledged entries in two ways, while
`status` said healthy. A head whose folder had failed to mount uploaded to the bare mount point, and every replica evicted (BUG-200). And a bucket was emptied while the disks had everything,
after which replacing the disks copied nothing (BUG-201). The simulator's bucket could fail and lie, but never lost what it had stored.

The options below were compared by argument.

## Who may give up a copy

| Option | Why not |
|---|---|
| The lane commits an object once two nodes have seen it | The object can be lost in the days before it is evicted. |
| Each node reads the object's directory before it evicts | It misses a damaged block. |
| **Each node reads the records, just before it evicts them** | Each byte is downloaded once more for each replica, and nothing is evicted while the bucket is down. |

A replaced disk gives up a copy too, by not making one. It could verify the bucket instead of copying, but a quiet region has 8,640 objects a day in each stream, and a disk's copy of
those is one sequential read. So records that some disk has are repaired as if there were no bucket, with one difference: a node that has evicted them counts as a copy. It keeps that fact in its log.
Without that, each restart would copy back whatever its neighbours had yet to evict.

## Whose bucket it is

A marker file bears the region's UUID, and no job writes or calls anything lost without it. An emptied bucket has lost its marker too, so something must write it again. We had the nodes do that
by themselves, and thought that marking a bare folder would cost only uploads. It lost entries, so [an operator now does](172-only-an-operator-marks-a-bucket.md).

## Replacing an object

| Option | Why not |
|---|---|
| Write it again under its name | Its parent has its checksum, and compaction has changed the bytes since. |
| Cut the archive back to before the loss | One old object would cost all later history. |
| Rewrite the directories on the path to it | Each is inside an object of up to 32 MiB. |
| **Commit a new root that has those records** | The state has a few more roots for a while. |

A search takes the first root that reaches its seek. So the objects that a search passes on its way to the loss become roots, the replacement follows them, and the old roots go on serving what is later.
It is an ordinary upload. If no disk has the records, the head asks for them as it would for any gap, and another region supplies them.

A lost object also takes with it the only names of its children, which can be half of the stream. So each object now ends with a description of itself, and names all the roots before it. One listing then
finds everything older.

## Stopping eviction

A known loss stops eviction only until a disk is three quarters full. A repair from another region can be larger than the disks that it passes through, and a loss that nothing can repair would
otherwise end all appends. Even then a node evicts only what it has just read.

## Wrong guesses

- We expected one step of verification to find the extent of an emptied bucket. Cached directories made it go object by object, it ran out of steps, and `status` said healthy. A step that finds a loss is now followed by another at once.
- A replacement was first to name only the objects that its search could find. But a read that is damaged on its way looks like a loss, and the replacement would then have hidden intact objects for good. It also names the object that it cuts into.
- We took the object before a lost one to name all that the lost one had. It does not name a replacement that was committed between the two. With real nodes, a restore then lacked records that were
  in the bucket (BUG-206). A read that meets a loss now lists for any object that has its record. A scrub does not, and uses no cached directory, so that the tree is repaired.
- We first had a node evict everything only while it was refusing appends (BUG-203). On real disks of 1 GiB, two nodes of three then stopped 1 MB outside their reserve. It now goes on until a segment fits.
- Vouchers had counted uploaded records as their own. Without that, no extent that straddled the archive's end was ever released (11 seeds of 300). The releaser now reads that part itself.
