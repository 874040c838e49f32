# BUG-1609: `read --group --from` ignored `--from` in silence

2027-01-08. Severity: high (wrong answer). Status: **fixed**.

**The cause.** A start counts only for a new group, and the command could not tell `--from beginning` from the default.

**The fix.** The command sets `GroupOptions::requires_start`, and the member fails before it writes anything if the group has a place, or if another creates it first.
`--from oldest` still lets a member into a group that has expired.

**The test.** `the_command_line_says_who_stands_by_counts_a_long_lag_and_ignores_no_start`.
