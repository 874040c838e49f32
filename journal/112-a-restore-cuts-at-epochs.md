# A restore cuts every stream at an epoch, and copies it

| | |
|---|---|
| Date | 2027-01-01 |
| Status | In use |
| Code | `crates/protocol/src/keep/archive/restore.rs`, `crates/node/src/restore/mod.rs` |
| Repeat | `cargo run -p sennit-sim -- --seeds 1000 --step 7`, and `cargo test -p sennit-cli --test documents restored -- --include-ignored` |

## The problem

Lanes upload independently. What a bucket holds at any moment has effects without their causes, and halves of atomic appends.

## Options

These were compared by argument.

| Option | For | Against |
|---|---|---|
| Read the bucket in the region's order, and append it to an ordinary new cluster | It needs nothing of the servers. | Stamps, origins and times change, so bookmarks and groups' commits are void. |
| Upload each lane's whole state at agreed epochs | Keys and named writers survive. | Every lane must pause at one epoch, with no slot open. The key table alone is up to 600 MB. |
| Let the new cluster use the old objects where they are | It takes seconds. | Its retention would delete the backup, so nobody could rehearse. |
| **Cut each stream at an epoch, copy it, and make a lane state that remembers nothing** | Stamps and positions are kept. Every byte is verified, and the source is only read. | It takes time in proportion to the history. Keys, tags and named writers are forgotten. |

## The cut

A region admits only epochs whose own links it has admitted. So each of its admissions is already a consistent cut of all the other origins, and one region's uploads can restore them all.
The restore takes the last admission of which every lane has uploaded everything, and the last local epoch before the next one that every lane has closed.

The last admission's own epoch need not be closed. In an idle region it never is, and a first draft on paper lost the last remote entries for that reason.

Records are kept as they are up to the first with something beyond the cut, so that bookmarks' anchors stay valid. The rest, up to the record that closes the cut, may hold atomic entries from inside it.
They are written again with only those, under a new incarnation. A bookmark that saw anything else is therefore refused.

## Starting again

Each stream ends with a record in a new epoch, which admits the whole cut. Without that, regions would go on to read each other's old admissions, whose
[sources](87-restored-regions.md) can lie beyond the cut, and would stop as rolled back. It also makes every region's objects the same.

One disk in each region gets the lanes' states and those last records. The servers needed no change for this: a lane that no map knows already asks every node for its log.

The cluster's id and the regions' births are kept, since bookmarks name them. So an old region that comes back is not a stranger, but the new certificates keep it out.
