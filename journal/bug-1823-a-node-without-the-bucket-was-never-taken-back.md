# BUG-1823: lanes stayed a replica short while one node lacked the bucket

2027-01-08. Severity: medium. Status: **fixed**.

**How it showed.** In a region of three, one node could not reach the bucket, and then paused for 3 s. Its lanes went on with two replicas, and never took it back.

**The cause.** The fix of BUG-681 made such a node unfit for any seat, though only a head needs the bucket. No release has this bug.

**The fix.** A lane that is short of a replica, and finds no fit node, takes that one as a follower. The test is `a_node_without_the_bucket_is_taken_back_by_a_lane_that_is_short_of_a_replica`.
