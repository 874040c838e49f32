# BUG-2650: one slow peer braked a whole region's catch-up

2027-01-08. Severity: medium. Status: fixed.

**How it showed.** On 18 separate servers a site, one of which was short of CPU, a backlog of 30 million drained only a quarter faster than it had been written ([470](470-the-full-load-on-separate-machines.md)).

**The cause.** A node's pacers read the longest queue on any path in its region. With 17 paths one is nearly always slow, and an admission waits for the slowest node.

**The fix.** They read the delay that half of the paths have. A peer's own queue still brakes the nodes that send it a backlog. Regions of up to four nodes behave as before.

**The test.** `a_slow_peer_brakes_only_the_nodes_that_feed_it`.
