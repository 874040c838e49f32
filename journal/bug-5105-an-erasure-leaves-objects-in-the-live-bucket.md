# BUG-5105: an erasure leaves objects in the live bucket

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** Objects from before a rollback, or an upload that lands late, keep erased bytes in the live bucket.

**How to avoid it.** Search the bucket after an erasure that follows a rollback or an outage of the bucket.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of each script give the promise and the cause, which is from reading.

**Test.** [`keeping/an_erasure_leaves_objects_from_before_a_rollback.py`](../testing/reproductions/keeping/an_erasure_leaves_objects_from_before_a_rollback.py), [`outside/a_late_put_leaves_erased_bytes_in_the_bucket.py`](../testing/reproductions/outside/a_late_put_leaves_erased_bytes_in_the_bucket.py), listed as `open`.
