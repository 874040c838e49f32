# BUG-3028: `group delete` deleted a live group

2027-01-09. Severity: critical (duplicated results). Status: **fixed**.

**How it showed.** An independent test of expiry found it on real processes. With a clock 5 s off, or after a split of 4 s, a group was deleted while its member was committing. 100 orders then got 150 to 191 invoices.

**The cause.** The deletion compared the time of the group's last record with its own wall clock, and took a split's silence for a death.

**The fix.** It makes a round trip with each other region that the group works in, and watches the log for a session's timeout on the monotonic clock.

**The cost.** Deleting a group whose members died without leaving takes 3 s. It fails while the home is out of reach, until the group is moved by force.

**The test.** `a_live_group_is_not_deleted_for_a_slow_clock_or_from_beyond_a_split`.

**What the first fix missed.** An independent test of it deleted a live group from a region whose copy of the log had expired in a split. With no plan left, the deletion now hears from every region. The test is `a_live_group_is_not_deleted_from_a_region_in_which_it_has_expired`.
