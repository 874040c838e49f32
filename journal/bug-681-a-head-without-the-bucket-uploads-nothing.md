# BUG-681: a head that cannot reach the bucket keeps its lane, and uploads nothing

2027-01-02. Severity: medium (the backup falls behind). Status: **fixed**.

**How it showed.** In a review of [BUG-332](bug-332-the-marker-did-not-identify-a-bucket.md)'s fix, one node of four lost its way to the bucket. Nothing more of its lane was uploaded. Just after a power cut, such a head can stop the other lanes' uploads too.
`status` warns of the lag, and names the node. After two minutes it still said "healthy".

**The cause.** A head reads each object before it commits it, and the controller does not ask whether a head can.

**The test in 0.4.0.** `open_bug_a_lane_is_uploaded_though_its_head_cannot_reach_the_bucket`.

**What to try.** Move a lane whose head's requests fail while other nodes' succeed. A bucket that fails only some requests must not then keep lanes moving, since each move delays appends, and no append may wait for the bucket.

## Closed in 0.5

A node whose reads or writes have all failed for 30 s, while the bucket works for most nodes, loses its lanes. With no spare node it becomes a follower. One success ends a run of failures, so a flaky bucket moves nothing. See [journal/222](222-finishing-the-fixes-of-lasting-stalls.md).

The tests are `a_lane_is_uploaded_though_its_head_cannot_reach_the_bucket`, `a_lane_is_backed_up_though_its_head_can_only_read_the_bucket` and `no_lane_moves_when_the_bucket_fails_for_every_node`. Mutant 1673.
