# BUG-4410: a node that was added after a burst led no lane

2027-01-10. Severity: medium. Status: **fixed**.

**How it showed.** Two nodes were added just after 200,000 appends, and had no lanes 90 s later. Under a load with no readers, a node that returned got followers' seats and few heads: 2 of 16 among four nodes.

**Cause.** A move had to gain 4% of the mean load. A lull keeps the last load's figures, so after a burst on one lane no other was worth moving, and the hot one never moves. Under load, followers' seats filled the node first, since a new member is never made the head.

**Fix.** Before any move for load, a node that leads fewer lanes than its share joins one and then leads it, unless that would leave the load more uneven.

**Test.** `a_node_that_is_added_in_a_lull_takes_its_share_of_heads` and `so_does_one_that_returns_while_there_are_only_appends` in `testing/sim/tests/sim/weights.rs`. Both failed without the fix.
