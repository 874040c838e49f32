# BUG-3304: an old disk served trimmed entries and a deleted topic

2027-01-09. Severity: critical. Status: **partly fixed**.

**Kind.** Lost data and wrong answers.

**What happens.** While a lane's other nodes are down, a node that missed a trim can serve the trimmed entries. It must have been paused through the trim, or have an old disk and a drained node beside it.

**How to avoid it.** Start the lane's other nodes.

**How it showed.** An independent test of old disks put one back in a node of three, and started that first after a power cut. Readers got entries that had been trimmed, and a deleted topic's.

**Cause.** A replica that has not caught up may serve what it knows to be committed. It checked its log only against the map on the same disk, and its cutoffs against nothing.

**Fix.** H5, in `server/known_trims.rs`. A new process serves a lane's history only once another holder's inventory has come, and none shows a later trim. To wait for a controller would have ended all reads while a region waits for one node.

**Cost.** A lane cannot be read while its only running holder has just restarted. If every running holder has an old disk, they still confirm each other until an intact one starts.

**Test.** `an_old_disk_that_starts_first_after_a_power_cut_gives_no_trimmed_entry`, and mutant 3304.

**What an independent test of the fix found.** The check is made once for each process, and a node that was drained earlier can be its witness. See its scripts in `testing/reproductions`.
