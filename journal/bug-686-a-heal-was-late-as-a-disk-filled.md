# BUG-686: a heal was late as a disk filled

2027-01-03. Severity: low. Status: **open**. No fix has been tried.

**How it showed.** In seed 73006985 a node's disk filled at the moment of a heal. A second later its region had none of the other's entries.

**The cause.** It has not been traced.

**The test.** `open_bug_a_heal_is_on_time_though_a_disk_fills_at_that_moment`, which runs that seed.
