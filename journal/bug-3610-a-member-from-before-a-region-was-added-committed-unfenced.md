# BUG-3610: a member from before the second region was added committed after it was replaced

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of groups paused a worker with ten orders, and added a region, whose member took over. The worker woke and committed, so each order had two invoices.

**Cause.** A commit asked for a lease only if its client knew of several regions. A reset went by the cluster file.

**Fix.** Both always ask for one.

**Cost.** In a cluster of one region too, the first commit after a change of head waits for a heartbeat.

**Test.** `a_member_from_before_a_region_was_added_commits_nothing_once_that_has_the_group`.
