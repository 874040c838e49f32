# BUG-3585: replays were held to half of a link after their first queue

2027-01-09. Severity: low. Status: **fixed**.

**How it showed.** Once [BUG-3581](bug-3581-a-replays-last-pages-were-sent-again.md)'s repeats no longer raised its limit, `replays_take_what_appends_leave_of_a_link` failed. One replica sent 11 MB/s for 1.3 s, on a link of 20.

**Cause.** After a long queue, the pacer takes what was sent during it for the link's rate. Pages wait in outboxes, where appends overtake them, so megabytes were queued before any delay showed. They crossed during the queue, uncounted.

**Fix.** For that estimate, a replay's bytes count when the reader confirms them.

**Cost.** None is known.

**Test.** That script.
