# BUG-5106: a versioned bucket is not named after an erasure

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** `status` does not say that a bucket keeps old versions of erased bytes, if versioning was turned on after the founding.

**How to avoid it.** Check the bucket's versioning yourself.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`outside/a_versioned_bucket_is_not_named_after_an_erasure.py`](../testing/reproductions/outside/a_versioned_bucket_is_not_named_after_an_erasure.py), listed as `open`.
