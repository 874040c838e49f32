# `oldest` fails rather than leave a hole

2027-01-10. Status: built, in [`holes.rs`](../crates/client/src/machine/read/holes.rs).

## The problem

A region that is added takes each origin's own trim. A restored one takes the trims in a bucket, which lanes made at different moments, and no horizon. So either may have an entry, and lack a later one that followed it.
A read from `oldest` gave that with no error ([BUG-3155](bug-3155-a-read-from-oldest-had-holes.md)). Two scripts showed it before the fix.

## The options

| Option | Outcome |
|---|---|
| Begin after all that the dropped entries had seen | No read fails, but it hides entries that the region must keep. If east keeps an hour and far a year, an export from the new region gets an hour of far's entries, with no error. |
| Keep the horizon in the manifest | It does nothing for added regions, and is wrong once a restore has undone a shorter retention. |
| **Fail, and add the start `remains`** | Nothing is hidden, and nothing is missing in silence. |

## How a reader knows

**Whole records.** The answer "trimmed" has the dependencies of the last dropped record. The reader fails at an entry that those cover, and whose stamp is below that of the newest dropped entry.
In a founding region it has begun beyond the horizon, and so meets none. The simulator fails if one gets the error.

**Tombstones.** They have no dependencies. So the lane logs the highest cutoff that it took over from each origin, and names those cutoffs in its answer. The reader fails at another origin's entry on the same shard with a lower stamp.
Looking the dependencies up was considered. But a cutoff need not be any record's stamp, so the answer can be too high, and ordinary trims in founding regions would then have failed reads.

**A wrong guess:** that a shorter retention in one region leaves such tombstones. The new region takes each entry from whichever region still has it. It takes a trim in every region, of which compaction has erased only a part. That proved easy to stage.

## What it costs, and what it does not cover

- `oldest` can fail in such a region until its own retention has passed the holes. The rule for tombstones can also fail a read whose entries were only concurrent with the missing ones.
- The rule for tombstones looks at each shard alone, since one shard may have been trimmed on purpose.
- A reader holds back its first entries for up to half a second, and gives none if it meets a hole among them. One that meets it later fails there. A new reader from its bookmark does not look for holes.
- Consumer groups and their logs read from `remains`. A group that starts from `oldest` has chosen to go on without what is missing, and a new region's first member relies on that.
