# A restore resumes by making the same objects again

2027-01-08. Status: adopted. Code: `crates/node/src/restore/resume.rs`. The bug is [BUG-1901](bug-1901-bucket-needed-a-fast-link.md).

A failed restore began again from nothing, under new names, and left its first objects in the bucket.

| Option | For and against |
|---|---|
| Save each stream's copier, and go on from there | It would save the download too. But it adds a stored format, and is wrong if the backup has grown meanwhile, as in a rehearsal. Not built. |
| **Seed the objects' names from the restore's id, and note the hash of each that was verified** | Chosen. The restore's own logic is unchanged, and a changed backup only makes other hashes. |

A second run downloads the backup again, and makes one small request for each object that it already has. With three regions, that is a seventh of the first run's traffic.
At its end it deletes whatever else is in the streams' folders, since those objects would pass for stand-ins.
Names from the id alone proved unsafe, so they now depend on the contents too ([BUG-2142](bug-2142-two-runs-of-a-restore-could-spoil-each-other.md)).
