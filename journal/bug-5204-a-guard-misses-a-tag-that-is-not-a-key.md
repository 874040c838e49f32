# BUG-5204: a guard misses a tag that is not a key

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** In Go and Java, a guard on a tag that is not one of the entry's keys misses entries with that tag on other shards.

**How to avoid it.** Tag entries only with their keys.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`thin_clients/a_go_or_java_guard_misses_its_tag.py`](../testing/reproductions/thin_clients/a_go_or_java_guard_misses_its_tag.py), listed as `open`.
