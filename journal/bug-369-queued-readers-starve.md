# BUG-369: many readers from bookmarks starve

2027-01-02. Severity: high. Status: **open**. No fix has been tried.

**How it showed.** Among thousands of readers on a busy machine, one read waited 89 s. In the simulator, 600 reads of 400 KB behind slow links were sent nine times over, and 39 had ended well after two minutes.

**Cause.** A queued read moves to another replica and is not cancelled, so both serve it. A short read is also paced as a replay (`reads/subscription.rs`).

**Test.** `open_bug_queued_reads_are_served_once`.

**What to try.** Have the replica tell a queued reader that it still waits. Exempting short reads from pacing breaks `replays_take_what_appends_leave_of_a_link`.
