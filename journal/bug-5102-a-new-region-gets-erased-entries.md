# BUG-5102: a new region gets erased entries

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** A region that is added after an erasure gets the erased entries from the other nodes' memory.

**How to avoid it.** Restart every node between an erasure and adding a region.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`keeping/a_new_region_serves_erased_entries.py`](../testing/reproductions/keeping/a_new_region_serves_erased_entries.py), listed as `open`.
