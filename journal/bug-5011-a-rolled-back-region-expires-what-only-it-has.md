# BUG-5011: a rolled-back region expires what only it has

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** Once a region hears that it was rolled back, its retention deletes the entries that only it has.

**How to avoid it.** Copy its disks before it meets the other regions.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`keeping/a_stopped_region_expires_what_only_it_has.py`](../testing/reproductions/keeping/a_stopped_region_expires_what_only_it_has.py), listed as `open`.
