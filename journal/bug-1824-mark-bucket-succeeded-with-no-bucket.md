# BUG-1824: `mark-bucket` reported success though no node could reach the bucket

2027-01-08. Severity: low. Status: **fixed**.

**How it showed.** A region's bucket was a folder that had never been made. `sennit admin mark-bucket` printed "every node finds the region's identity in the bucket".

**The cause.** The command waited only until no node reported the identity as lacking. A region that has no objects yet never reports that.

**The fix.** It also waits while every node's requests are failing, and then fails with their error. The test is `a_bucket_that_no_node_can_reach_is_not_said_to_be_marked`.
