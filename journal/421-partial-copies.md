# Another region's trimmed copy is kept beside a loss

2027-01-08. Status: adopted. Code: `crates/storage/src/archive/partial.rs`, `crates/protocol/src/repair/partial.rs`. The bug is [BUG-1480](bug-1480-a-repair-waits-for-an-operator-after-a-trim-elsewhere.md).

A bucket loses records, and the other regions have trimmed one of their shards. The lane's other shards should not wait for an operator.

| Option | For and against |
|---|---|
| Repair with that copy after a wait | It hid objects that came back, and lost their entries ([BUG-640](bug-640-a-trimmed-copy-hid-a-lost-object.md)). |
| The same, with a committed list of what is only partly repaired | Every read, eviction and scrub would have to heed the list, and the tombstones would be on the disks. Not built. |
| Send readers to the other region | A local read would wait on a remote link. Not built. |
| **Put the copy in the bucket, and name it nowhere** | Chosen. A read that meets a loss already lists the folder for a stand-in. It now also takes such a copy, as far as that has every entry that it wants. |

The loss stays a loss, so `status` is unhealthy until the objects are back or an operator accepts it. Only then is the backup whole: a restore does not use a partial copy.
Each page costs a listing and a download of up to 2 MiB, as one from a stand-in does. A new head copies the records again.
