# BUG-1884: a takeover during a split hid what a forced move had repeated

2027-01-08. Severity: high (wrong answer). Status: **fixed**.

**How it showed.** East was cut off with a backlog, and the group was forced to far. Far's worker died, and west took over. After the heal, the backlog had been paid twice and nothing was named.

**The cause.** Every move raised the place from which another region's work counts as a repeat.

**The fix.** Only a forced move does. A stale plan, which a member can log when it wakes after a takeover, counts only if it shows work that is new.

**The test.** `what_a_forced_move_repeated_is_named_though_a_takeover_came_before_the_heal`.
