# Only an operator marks a bucket that had objects

| | |
|---|---|
| Date | 2027-01-02 |
| Status | In use. It corrects [170](170-the-bucket-is-a-holder-that-can-fail.md). [BUG-331](bug-331-a-region-destroyed-a-backup-newer-than-its-disks.md) reverses its last section. |
| Code | `crates/protocol/src/keep/archive/marker.rs`, `crates/storage/src/archive/reader.rs`, `Publisher` in `crates/protocol/src/keep/archive/archivist.rs` |
| Repeat | `cargo test -p sennit-sim --test bucket_losses --test histories`, and `cargo run -p sennit-sim -- --seeds 1000 --from 7 --step 14` |

## The problem

Outside testing cut a region's power, and left every mount bare for 25 s. One node marked its bare folder, called the old objects lost, and committed replacements that only it could see.
Once the real folder was back, they hid the intact originals (BUG-207). Entry 170 had argued that a wrong marker costs only uploads, and its seeds gave a wrong bucket to one node at a time.

The options below were compared by argument.

## Who writes the marker

| Option | Why not |
|---|---|
| A node, once most nodes miss it | An emptied bucket and a bare mount point look the same. |
| The same, with uploads only once most nodes find the new marker | A region of one node is its own majority, and a file server can give every node the same wrong folder. |
| The region commits the marker's id | It still has to decide when to take a new one. |
| **An operator, unless the region has never committed an object** | An emptied bucket stays empty until someone acts. Meanwhile nothing is evicted, and an alert fires. |

An operator who is paged may give the order while the mounts are bare. So each marker is random, and a head commits an object only while most nodes find the same marker as it does.
It is not enough that they find some marker, since mounts come back one at a time.

## Which listed objects are believed

A listing also shows objects of histories that were overruled. We had believed one only if it was of the same generation as the lost object that led to it, so a restart hid everything
before it (BUG-208). An archive now remembers how far its objects go in each generation, at about ten bytes for each. That covers every object that it has ever taken.

An object's name now has its first record too, so one listing shows which others have a lost one's records. Readers and restores use such a *stand-in* at once. The head has a replacement made from it,
so that later reads need no listing.

## Manifests of an abandoned history

A restore takes the manifest of the highest generation. After `exclude`, that could be of the history that the region had gone on without (BUG-209).

| Option | Why not |
|---|---|
| Order manifests by time | The two histories may share no clock. |
| Number each one above the highest that is listed | A deposed head that is slow would outrank its successor. |
| **A head deletes the files that are not of its history** | It must first commit a record, to prove that it has no successor. Until then the bucket counts as behind. |
