# BUG-5002: a region is retired with the only copy

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** `admin retire` says that the others have everything, and takes the only copy, if a survivor lost its copy, is still repairing, or was added after retention had passed.

**How to avoid it.** Read the oldest entries in a survivor before you retire a region.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of each script give the promise and the cause, which is from reading.

**Test.** [`keeping/a_region_is_retired_with_the_only_copy.py`](../testing/reproductions/keeping/a_region_is_retired_with_the_only_copy.py), [`growth/a_region_is_retired_while_a_survivor_repairs_from_it.py`](../testing/reproductions/growth/a_region_is_retired_while_a_survivor_repairs_from_it.py), [`growth/a_replaced_region_takes_what_only_it_had_kept.py`](../testing/reproductions/growth/a_replaced_region_takes_what_only_it_had_kept.py), listed as `open`.
