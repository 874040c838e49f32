# BUG-5005: a bucket in use is named for deletion

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** `erase` calls a bucket that is in use "the former bucket" if its place was once spelled in another way, and the manual says to delete such a bucket.

**How to avoid it.** Compare the place with every region's before you delete it.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`keeping/a_bucket_in_use_is_named_for_deletion.py`](../testing/reproductions/keeping/a_bucket_in_use_is_named_for_deletion.py), listed as `open`.
