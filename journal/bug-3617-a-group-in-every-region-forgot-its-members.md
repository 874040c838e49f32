# BUG-3617: a group in every region forgot its live members

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of groups found that `describe_group` gave no members while one was at work, and that a newcomer then took its shards.

**Cause.** A log is loaded from any region's last plan, and only a local plan named local members.

**Fix.** Each plan repeats the members of the other regions that may work. Only loading uses that.

**Cost.** A plan of such a group has every region's members.

**Test.** `a_group_in_every_region_knows_each_ones_members_whichever_planned_last`.
