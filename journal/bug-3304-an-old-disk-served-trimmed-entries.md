# BUG-3304: an old disk served trimmed entries and a deleted topic

2027-01-09. Severity: critical. Status: **partly fixed**.

**Kind.** Lost data and wrong answers.

**What happens.** A node that is cut off from its region before a trim serves the trimmed entries to clients that still reach it. So do nodes that have all missed a trim, while every node that knows of it is down.

**How to avoid it.** Stop a node that is cut off, and start the lane's other nodes. A read to the end is never affected.

**How it showed.** An independent test of old disks put one back in a node of three, and started that first after a power cut. Readers got entries that had been trimmed, and a deleted topic's.
A test of the first fix got them from a node that was paused through a trim, and from an old disk beside a node that had been drained.

**Cause.** A replica may serve what it knows to be committed. It checked its log only against the map on the same disk, and its cutoffs against nothing.

**Fix.** H5, in `server/known_trims.rs`. A process that has started, or has been paused for a second, serves a lane only once another holder's inventory has come, and none shows a later trim.
That holder must be a member, unless most of the region is running. After a pause its inventory must acknowledge a new one of the woken node's, since older ones wait in the sockets.

**Cost.** A lane cannot be read while its only running holder has restarted or woken. After any such pause, reads wait for a round trip.

**Why the rest has no fix.** The promises say that a region which has lost its majority can still be read. A node that is cut off sees just what the last survivor of a power cut sees, so it must do the same.
A trim could wait for it, but then one dead node would stop all trims. Likewise two stale nodes see just what they would if the third had died before any trim.

**Test.** Three scripts in `stale_nodes.rs`, and mutant 3304. `open_bug_a_node_that_is_cut_off_gives_no_trimmed_entry` shows what is left.
