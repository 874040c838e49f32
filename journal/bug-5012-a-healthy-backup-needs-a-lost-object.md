# BUG-5012: a healthy backup needs a lost object

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** `status` says that the bucket has everything while a restore still needs an object that was lost and then trimmed.

**How to avoid it.** Wait for the next upload after such a loss.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`keeping/a_healthy_backup_needs_a_lost_object.py`](../testing/reproductions/keeping/a_healthy_backup_needs_a_lost_object.py), listed as `open`.
