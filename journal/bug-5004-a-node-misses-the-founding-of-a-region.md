# BUG-5004: a node misses the founding of a region

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** A node that is paused or cut off during `admin found` never learns of the new region. Its region's remote entries stop, and its retention deletes what the new region lacks.

**How to avoid it.** Restart any node that missed the founding.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of each script give the promise and the cause, which is from reading.

**Test.** [`growth/a_node_that_misses_the_founding_expires_what_the_new_region_lacks.py`](../testing/reproductions/growth/a_node_that_misses_the_founding_expires_what_the_new_region_lacks.py), [`growth/a_node_that_misses_the_founding_stops_remote_entries.py`](../testing/reproductions/growth/a_node_that_misses_the_founding_stops_remote_entries.py), listed as `open`.
