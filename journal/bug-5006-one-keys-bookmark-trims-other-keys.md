# BUG-5006: one key's bookmark trims other keys

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** A trim or an erasure up to the bookmark of one key's reader takes every other key's entries too.

**How to avoid it.** Use only the bookmark of a read with no filter.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`sdk/a_keys_bookmark_trims_other_keys.py`](../testing/reproductions/sdk/a_keys_bookmark_trims_other_keys.py), listed as `open`.
