# BUG-5213: an exclusion leaves half an atomic entry

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** If `admin exclude` costs a lane an entry, half of an atomic append is served, with no gap and no error.

**How to avoid it.** Exclude only a node that is not the last with a lane's newest entries.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`growth/an_exclusion_leaves_half_an_atomic_entry.py`](../testing/reproductions/growth/an_exclusion_leaves_half_an_atomic_entry.py), listed as `open`.
