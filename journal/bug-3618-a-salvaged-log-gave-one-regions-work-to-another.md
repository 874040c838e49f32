# BUG-3618: salvaging a group's log gave one region's work to another

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of groups let a group run in every region, in a split that outlasted its log. After the heal, far skipped 145 of 231 orders. With a clean move instead, `status` named repeats that never happened.

**Cause.** The salvage of BUG-3030 applied every remaining commit under a stale plan's claim, until it met a newer plan.

**Fix.** It applies only plans and deletions. The replay that follows takes the records that those do not cover.

**Cost.** None.

**Test.** `a_salvaged_log_gives_no_regions_work_to_another`.
