# BUG-1881: a long lag counted atomic entries differently from a short one

2027-01-08. Severity: medium (wrong answer). Status: **fixed**.

**How it showed.** An entry on two shards added 1 to a group's lag within its first 1,000 entries or 1 MiB, and 2 after that. The sum was called exact.

**The fix.** It always counts on each shard whose place has yet to pass it. The shards' totals can give no other number.

**The test.** `an_atomic_entry_adds_as_much_to_a_short_lag_as_to_a_long_one`.
