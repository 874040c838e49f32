# BUG-3970: a running client called a new region `region-3`

2027-01-09. Severity: medium (wrong answer). Status: **fixed**.

**How it showed.** An independent test of a cluster's whole life added `south` by the recipe, which restarts no client. Each running client then gave that region's entries the origin `region-3`, and each new one `south`.
State that was kept by `entry.origin` differed between replicas. A group's home, errors, and the command with an older cluster file had the same name. 0.5.0 has it too.

**Cause.** Routes told a client how many regions there are, but its names came only from the cluster file that it started with.

**Fix.** Routes carry the names in place of their count. A node sends them first on each connection, so they come before any entry. A client keeps the longest list that any node has sent,
since the newest routes may be from a node that has yet to restart. `status` takes the names from its reports.

A name in the client's own file still comes first. So after a region is *renamed*, a client uses the old name until it restarts with the new file.

**Cost.** Routes grow by the names. To name a region that its file lacks, a client takes its lock.

**Test.** `a_running_client_names_a_region_that_was_added_later`, with planted bug 3970. `upgrades/a_running_reader_misnames_a_new_region.py` covers Python and the command, and failed before the fix.
