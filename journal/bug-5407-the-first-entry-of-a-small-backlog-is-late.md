# BUG-5407: the first entry of a small backlog is late

2027-01-10. Severity: medium. Status: **open**.

**Kind.** Slow heals.

**What happens.** After a plain split, the first remote entry takes over 1 s. Over a long round trip, 22 MB take 13 s.

**How to avoid it.** None.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

[On 27 servers](930-where-a-heal-waits.md) with no TLS, the first entry took 0.74 to 1.31 s in 29 heals, and over 1 s in five. A larger first window [did not help](931-a-backlog-moves-to-an-idle-holder.md#what-failed).

**Test.** [`links/the_first_entry_of_a_small_backlog_is_late.py`](../testing/reproductions/links/the_first_entry_of_a_small_backlog_is_late.py), listed as `open`.
