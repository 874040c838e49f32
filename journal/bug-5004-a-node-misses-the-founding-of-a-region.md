# BUG-5004: a node misses the founding of a region

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** In an independent test of growth, a node was paused during `admin found`. It never learned of the new region. Its region got no more remote entries, and its retention deleted what the new region had yet to copy.

**Cause.** A node read its cluster file only on that command's order, and took its own list for all the regions.

**Fix.** Each ping says which regions its sender knows to be founded. A node that hears of one that it lacks, by a ping, a pong or the map (`RemoteRegions::lacks_region`):

- reads its file every second, until that has the region;
- counts nothing as shipped, so that it trims and compacts nothing away;
- gives up its lanes, and the lead of the controller, if most nodes know the region. A leader that lacked it never compared the two regions, so nothing passed between them even after its lanes had moved;
- is named by `status`.

Calling such a node *leaving* was simpler, but would stop a region in which every file is old. A region that is only listed, and not founded, has no such effect, so it can still be undone (BUG-5701). Nor has a retired one.
Raises, trims, growth, restores, overrules and quotas do not bear on it. An erasure waits for such a node's file, as retention does.

**Cost.** A byte in each ping. With an old file on every node, the disks fill until that is mended. In a region with no spare node, one old file still holds up remote entries.

**Tests.** `nodes_that_miss_a_founding_free_nothing_and_read_their_files_until_they_know_the_region`, `a_node_with_an_old_cluster_file_gives_up_its_lanes_and_the_controller`, and mutant 5004.
