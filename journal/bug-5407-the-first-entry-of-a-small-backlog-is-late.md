# BUG-5407: the first entry of a small backlog is late

2027-01-10. Severity: medium. Status: **open**.

**Kind.** Slow heals.

**What happens.** After a plain split, the first remote entry takes over 1 s. Over a long round trip, 22 MB take 13 s.

**How to avoid it.** None.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`links/the_first_entry_of_a_small_backlog_is_late.py`](../testing/reproductions/links/the_first_entry_of_a_small_backlog_is_late.py), listed as `open`.
