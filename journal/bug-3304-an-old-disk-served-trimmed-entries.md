# BUG-3304: an old disk served trimmed entries and a deleted topic

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of old disks put one back in a node of three, and started that first after a power cut. Readers got entries that had been trimmed, and a deleted topic's.
A test of the first fix got them from a node that was paused through a trim, and from an old disk beside a node that had been drained.

**Cause.** A replica may serve what it knows to be committed. It checked its log only against the map on the same disk, and its cutoffs against nothing.

**The first fix.** H5, in `server/known_trims.rs`. A process that has started, or has been paused for a second, serves a lane only once another holder's inventory has come, and none shows a later trim.
That holder must be a member, unless most of the region is running. After a pause its inventory must acknowledge a new one of the woken node's, since older ones wait in the sockets.

**Its cost.** A lane cannot be read while its only running holder has restarted or woken. After any such pause, reads wait for a round trip.

**What it left.** A node that was cut off before a trim went on serving the trimmed entries, and two old disks vouched for each other. Take a lane on nodes a, b and c, and a new client that reaches only a. These two runs give a and the client the same inputs:

1. The machines of b and c lose power. The promises say that a still serves what it knows to be committed.
2. Node a is cut off. The others replace it, and acknowledge a trim.

So a serves the same in both, unless the trim of the second is never acknowledged. But b and c cannot tell that run from a third, in which a is dead, and there a full region must take trims to go on.
One of three things has to give, whatever the design:

| Choice | What it gives up |
|---|---|
| A lease: a stops serving a second after it last heard a member | A sole survivor's history cannot be read, though it is the only copy. |
| A trim waits for every holder | One dead node stops trims and deletions, until an operator forgets it. |
| The first fix | A read that does not ask for the end can be out of date. It gets true entries in their true order. |

A refused connection does not tell the runs apart, since firewalls refuse too. Nor does it help that a saw the others die, as in the open script: they may have trimmed during the cut.
Two stale nodes are the same case, with the pair in the place of a. To need all three would stop reads whenever one stays down after a power cut.

An independent review found that this shows a trade-off, and not that no fix exists. The lease costs only availability, which the project gives up before a right answer.
It was then tried in part: a replica served only while it heard another member. That passed the open script, and 144 scripts about power cuts, failovers and history, but failed `a_node_that_was_paused_through_a_trim_and_wakes_alone_gives_no_trimmed_entry`, whose later read got nothing.
It was not kept. That failure was not traced, a trim would also have to wait out the lease, and the promises say that a sole survivor serves.

**The fix.** The lease, for entries and for the list of topics. [Entry 615](615-a-lease-on-reads.md) has its rule, what it costs, and the tests that changed.

**Tests.** `stale_nodes.rs`, `the_other_lanes_can_be_read_once_the_missing_node_is_started_or_excluded`, and mutant 3304.
