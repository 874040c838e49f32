# BUG-5107: an erasure misreports what it took

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** `erase` does not name an atomic entry's other shard once the erased copy has expired. A refused `--topic a,b` may have erased `a`.

**How to avoid it.** Erase one topic at a time, and every topic that shares its atomic entries.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of each script give the promise and the cause, which is from reading.

**Test.** [`keeping/an_erasure_does_not_name_an_atomic_copy.py`](../testing/reproductions/keeping/an_erasure_does_not_name_an_atomic_copy.py), [`limits/a_refused_erasure_has_erased_a_topic.py`](../testing/reproductions/limits/a_refused_erasure_has_erased_a_topic.py), listed as `open`.
