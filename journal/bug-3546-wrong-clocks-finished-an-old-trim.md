# BUG-3546: wrong clocks let a replica finish an old trim

2027-01-09. Severity: medium. Status: **fixed**.

**How it showed.** It was found by reading. A script then set a region's clocks back by a minute in a split, and a replica's trim passed a group that the other side had created a minute before.

**Cause.** Even after [BUG-623](bug-623-a-slow-clock-finished-an-old-trim.md), only wall clocks said whether another replica's trim was recent.

**Fix.** Nodes report how long each region has been silent, by their monotonic clocks. No such trim is finished once that is over two timeouts.

**Cost.** A field in each report.

**Test.** `no_old_trim_is_finished_in_a_long_split_though_every_clock_calls_it_recent`.
