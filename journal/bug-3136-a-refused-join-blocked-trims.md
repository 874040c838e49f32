# BUG-3136: a join that was refused blocked another token's trims

2027-01-09. Severity: medium (trims fail). Status: **fixed**.

**How it showed.** An independent test of access found it on real processes. A token that could read only shard 0 of a topic was refused a group on it. The topic's own trims behind snapshots then failed, and named a group that no list showed.

**The cause.** Nodes checked only shard 0 when a group's log or plan named a topic. So the log was created before the read was refused.

**The fix.** Both checks need the whole topic.

**The cost.** A token that lists a topic's shards by number can no longer join a group on it. To remove a group that such a join left, delete the topic `_group.NAME`.

**The test.** `a_token_that_may_read_only_part_of_a_topic_leaves_no_group_on_it`.
