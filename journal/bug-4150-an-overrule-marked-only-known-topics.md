# BUG-4150: an overrule marked only the topics that its lane remembered

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** A transfer went to two shards of a new topic. The disks of one's lane went back to before the topic was made, and it was overruled while the other's lane was down. A reader of the first shard got neither the transfer nor an error.
[Entry 616](616-gaps-after-an-overrule.md) had listed this as left over. It is less rare than that sounds: a lane with empty disks remembers no topic at all, and after an upgrade from 0.6 no other lane can say what it shared before that.

**Cause.** When a lane cannot say what it shared, the overruled one marks "every shard". It took the topics from its own state, which is what it had lost.

**Fix.** While a lane is being overruled, the epoch lane's replicas list the topics in their inventories. If that list is needed and has not come, the overruled lane stays shut. It does not wait for nodes that are excluded or forgotten, and any other overrule waits for nothing new.

**What was considered.** The lane is told every topic soon after it opens, and could mark them then. But a reader could pass the place first, and the lane could not tell those topics from ones made since.

**What is left.** A topic that the epoch lane has lost too is known to nobody. If the lane with the other copy cannot say either, and the topic is created again, its shard has no gap. The promises say so.

**Tests.** `so_is_the_shard_of_a_topic_that_the_overruled_lane_has_never_heard_of` failed without the list, and `and_so_it_is_if_the_epoch_lane_is_down_too` without the wait. Both are in `overruled_lanes.rs`. Planted 4150.
