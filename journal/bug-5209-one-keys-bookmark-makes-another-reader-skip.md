# BUG-5209: one key's bookmark makes another reader skip

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** A bookmark from a read with `only` makes a reader of another key, or of the whole topic, skip entries.

**How to avoid it.** Keep a bookmark for each filter.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`plain/a_keys_bookmark_makes_another_reader_skip.py`](../testing/reproductions/plain/a_keys_bookmark_makes_another_reader_skip.py), listed as `open`.
