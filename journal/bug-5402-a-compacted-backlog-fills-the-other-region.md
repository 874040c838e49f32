# BUG-5402: a compacted backlog fills the other region

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** A compacted backlog arrives many times larger, and fills the other region, which refuses its own appends.

**How to avoid it.** Leave room for a backlog as it is before compression.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`plain/a_compacted_backlog_fills_the_other_region.py`](../testing/reproductions/plain/a_compacted_backlog_fills_the_other_region.py), listed as `open`.
