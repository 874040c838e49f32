# BUG-369: many readers from bookmarks starve

2027-01-02. Severity: high. Status: **open**. One fix was tried, and failed.

**How it showed.** Among thousands of readers on a busy machine, one read waited 89 s. In the simulator, 600 reads of 400 KB behind slow links were sent nine times over, and 39 had ended well after two minutes.

**Cause.** A queued read moves to another replica and is not cancelled, so both serve it. A short read is also paced as a replay (`reads/subscription.rs`).

**Test.** `open_bug_queued_reads_are_served_once`.

**What was tried.** The replica told each queued reader, once a second, that it still waited. The test still sent 7.8 times the bytes, so that was not kept.
The queue that matters there is the link's. One node put 100 MB on a link of 5 MB/s within a second, since each of one client's 600 cursors has a window of its own. The reminders waited behind those pages.

**What to try.** Bound all of a client's windows on one connection together, and repeat no read while its connection is still delivering earlier pages. Then add the reminder, for queues that are moving.
Exempting short reads from pacing breaks `replays_take_what_appends_leave_of_a_link`.
