# BUG-5211: a reader from oldest skips after it has caught up

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** A reader from `oldest` that has caught up skips trimmed entries on `resume`, with no error.

**How to avoid it.** Open a new reader at its bookmark.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`sdk/a_reader_from_oldest_skips_after_it_has_caught_up.py`](../testing/reproductions/sdk/a_reader_from_oldest_skips_after_it_has_caught_up.py), listed as `open`.
