# A lane commits its objects, which form a Fenwick tree

| | |
|---|---|
| Date | 2027-01-01 |
| Status | In use, but [170](170-the-bucket-is-a-holder-that-can-fail.md) no longer trusts the bucket to keep an object. It builds on [the range map](98-the-range-map-is-what-disks-report.md) and on [trims](70-a-lane-commits-its-trim.md). |
| Code | `crates/protocol/src/keep/archive`, `crates/storage/src/archive`, `crates/storage/src/store/archive.rs`, `crates/node/src/bucket` |
| Repeat | `cargo run -p sennit-sim -- --seeds 1000 --step 7`, and `cargo test -p sennit-cli --test processes buckets -- --include-ignored` |

## The problem

At full load a region writes 8 TB an hour. Its disks limit how much history it keeps and how long a split can last, and there was no backup.

## Whose bucket

| Option | For | Against |
|---|---|---|
| One for the cluster. Each origin uploads its own streams. | Each byte is stored once. | A region that has evicted a remote stream needs a remote bucket to replay it, which breaks promise 8. Regions trim at different times, so deleting needs agreement between them. |
| **One for each region, with all that it holds** | No local wait is remote. Each is a whole backup. | Each byte is stored once for each region, where the disks had it three times. |

A region that is far behind pulls from the origin's nodes as always, and they read their own bucket. Folders are named by the region's birth, so regions and clusters may still share a bucket.

## What says what is in it

| Option | For | Against |
|---|---|---|
| A listing, as the range map is for disks | No new replicated state | A backup that is 10 s fresh makes 440,000 objects a day in a region of 51 streams. Every node would list and remember them all. A listing cannot tell a verified object, or one of a lost history. |
| Numbered objects, claimed by conditional writes and found by bisection | The state is one number. | Not every server gets conditional writes right. After an overrule, the next number is taken by a lost history. |
| **Objects with random names, each committed in the lane's log** | An upload that is late, repeated or from a lost history is only garbage. It needs PUT, GET, LIST and DELETE. | The state must not list them all. |

So objects name each other. They form a Fenwick tree, whose roots are the lane's state: one for each bit of the count. A search by index, clock or links reads one
directory for each level, and those are cached. An object's children are older than it, so a trim deletes a prefix and rewrites nothing. The objects that a search passes lie at
doubling distances, which is also what `retain_bytes` needs for its samples.

Each directory has every shard's newest stamp so far, so a reader passes over whole subtrees that have nothing for it. The lane's state has the same for the whole
archive, so the old bookmark of a quiet shard needs no request.

We had expected the bucket to be one more holder in the range map. It is simpler as a second trim: the plan starts after it, and a read that the disk cannot answer falls through to it. Readers,
feeds and admissions needed no new case.

## Invariants

O1 to O4 were first stated here, and are now in [PROTOCOL.md](../docs/PROTOCOL.md#object-storage).

The head's check in O1 is for a folder that is not really shared. It would otherwise seem to work until its node was lost.

## Wrong guesses

The simulator, or the tests with a real S3 server, found each of these.

- A reader passed over objects without its shards, even when it had asked for one record. A search for an entry's links then got a later record's.
- A member's growing range counted as a copy of all later records. A source that had evicted them then sent that very member to itself, and never asked the bucket.
- The head chose an object's name. A repeated request then made a second upload under that name, which failed its verification and deleted the committed object.
- With a bucket, we had dropped the rule that [keeps room for other regions](23-room-for-the-others.md). An entry as large as a disk then stopped admissions for good. The rule now counts only what is not in the bucket.
- A seek by clock could not tell that it lay beyond the evicted records, since no range ended there. It then waited for a failing bucket while a former member had its records.
  Inventories now give the end of each range's first extent too.
- A reader's first request for admissions was sent again when it seemed out of date, judged by pages that were not yet decoded. It skipped admissions, and delivered in another order.
- Eviction took the oldest records, shipped or not. With a small `local_bytes`, a heal then waited for a failing bucket. Unshipped records now go only when the disk is half full.

## What it costs to build

CPU seconds for a release build of a small program that has the node's other network dependencies, once each on a busy 32-core VM:

| | CPU s |
|---|--:|
| Without `object_store` | 89 |
| With `aws-base` and `ring`, and the parts for an HTTP client of our own | 119 |
| **With `aws-base`, `ring` and `reqwest`** | 129 |

Ten seconds do not pay for a client of our own. The folder backend is ours, since the crate's would add `walkdir` and `nix` for 80 lines.

## Not done

- Uploads are paced by the scheduler on average, but `object_store` sends each object in one burst. An object is at most a second's worth of the paced rate.
- A stream has one upload and a reader one block in flight, so the bucket's latency bounds each. No run against Amazon S3 has measured that.
- A reader of one shard downloads whole blocks of its lane, unless an object has none of its entries.
- Objects are never rewritten, so trimming one shard or one topic frees nothing in the bucket.
- An upload that no lane commits stays until a trim passes it. Without retention, that is for ever.
