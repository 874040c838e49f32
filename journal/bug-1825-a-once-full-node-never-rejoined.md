# BUG-1825: a node that had been full never rejoined its lanes

2027-01-08. Severity: medium. Status: **fixed**.

**How it showed.** Seed 1899 ended with a lane a replica short. Its third node had room, and still called itself cramped.

**The cause.** The fix of [BUG-1822](bug-1822-a-full-node-kept-rejoining-its-lanes.md) kept a node out until it had a whole reserve to spare. A retention that fills most of a disk never frees so much. No release has this bug.

**The fix.** The room that the node must regain halves every 10 s since it was last full. So a sliver that comes and goes moves no lane, and any room that lasts is enough.

**The test.** `a_full_node_is_taken_back_for_a_little_room_that_lasts`.
