# BUG-2040: a catch-up that fills the links can more than double append p99

2027-01-08. Severity: low. Status: open.

**Kind.** Slow heals.

**What happens.** While a backlog fills a region's links, its own appends' p99 can rise to two and a half times the usual. The backlog may also use only two thirds of the spare bandwidth.

**How to avoid it.** Leave room on the links.

**How it showed.** In the simulator, 200 MB drained through cards of 50 MB/s, and p99 went from 10 ms to 23. The aim is less than double.
Most seeds drain at 75 to 95% of the spare bandwidth, but some at 60 to 70%, where the aim is 70. Which ones changes with any change of timing. Cuts of 15% or 12%, not 20%, did not mend that.

**The cause** was not traced. A backlog [starts at full speed](290-a-backlog-starts-at-full-speed.md), and a distant sender obeys a cut a round trip late. That is over 1% of so short a catch-up.

**The test** is the `open_bug_` script in `testing/sim/tests/sim/pacing.rs`. The one with 5 ms of jitter now passes, but by a change of timing and not by a fix.
