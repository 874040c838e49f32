# BUG-3141: lowering `replicas` shrank no lane

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** An independent test of settings went from five replicas to three by a rolling restart. Lanes kept four members, and a drain never ended.

**Cause.** The planner only added and replaced members. It also took a lane for stable only at exactly `replicas` members, so it neither drained nor balanced a larger one.

**Fix.** A stable lane with too many members drops one in each generation: an unfit one first, then one that shares a zone, then the busiest follower. Each drop costs the short pause of any move.

**Test.** `lanes_shrink_when_replicas_is_lowered_and_a_node_can_then_be_drained`, and mutant 3141.
