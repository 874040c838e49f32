# BUG-5507: a large group never settles after a pause

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** A group of 400 members never settles after some of them pause for 5 s.

**How to avoid it.** Use fewer members.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`herds/a_large_group_never_settles_after_a_short_pause.py`](../testing/reproductions/herds/a_large_group_never_settles_after_a_short_pause.py), listed as `open`.
