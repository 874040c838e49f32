# BUG-3630: a relay between regions took no detour

2027-01-09. Severity: medium. Status: **fixed**.

**How it showed.** An independent test of regions left one node as the only way to another region, and cut its link to one neighbour. No remote entry became readable while that lasted.

**Cause.** Shipping's messages took no detour inside a region, so that neighbour could not use the node as a relay.

**Fix.** They take it, since the second fix of [BUG-3121](bug-3121-one-cut-link-stopped-a-region.md).

**Test.** `entries_cross_though_the_only_node_that_reaches_their_region_is_cut_from_a_neighbour`.
