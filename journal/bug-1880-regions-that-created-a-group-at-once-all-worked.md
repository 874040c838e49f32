# BUG-1880: regions that created a group at the same moment all worked, with no split

2027-01-08. Severity: critical. Status: **fixed**.

**How it showed.** One worker was started in three healthy regions. Each order of the backlog was paid three times.

**The cause.** A new group's claim was settled at once.

**The fix.** It is [a proposal](262-an-independent-check-of-groups.md#a-new-group-is-proposed) until the other regions have heard it, or count as cut off.

**The tests.** The two `regions_that_create_a_group_` scripts in `group_regions`.
