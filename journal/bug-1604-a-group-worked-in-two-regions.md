# BUG-1604: a group with members in two regions did everything twice

2027-01-08. Severity: critical. Status: **fixed**.

**How it showed.** A group's region was cut off, a worker was started in another, and the link healed. 483 of 600 orders were paid twice, and `status` was healthy.

**The cause.** Places were shared between regions, and ownership was not.

**The fix.** [A group has a home](230-a-group-works-in-one-region.md).

**The tests.** The simulator's `group_regions`, and `a_group_works_in_one_region_through_a_split_a_forced_move_a_kill_and_a_retirement`.
