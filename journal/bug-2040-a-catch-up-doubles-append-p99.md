# BUG-2040: a catch-up that fills the links can more than double append p99

2027-01-08. Severity: low. Status: fixed.

**What happened.** While a backlog filled a region's links, its own appends' p99 could rise to two and a half times the usual. The backlog could also use only two thirds of the spare bandwidth.

**How it showed.** In the simulator, 200 MB drained through cards of 50 MB/s, and p99 went from 10 ms to 23. The aim is less than double.
Most seeds drain at 75 to 95% of the spare bandwidth, but some at 60 to 70%, where the aim is 70. Which ones changes with any change of timing. Cuts of 15% or 12%, not 20%, did not mend that.

**The cause** was not traced. A backlog [starts at full speed](290-a-backlog-starts-at-full-speed.md), and a distant sender obeys a cut a round trip late. That is over 1% of so short a catch-up.

**It went** with [smaller stripes and the changes beside them](360-when-replication-overruns-the-turn.md): p99 goes from 10 ms to 14, at 95% of the spare bandwidth. One of those is to the simulator's links, and they were not tried singly.
The slow seeds with jitter were [the pacer's](451-what-new-schedules-showed-of-catch-ups.md).

**The test** is `a_backlog_on_quiet_links_less_than_doubles_append_p99`, with its limit unchanged.
