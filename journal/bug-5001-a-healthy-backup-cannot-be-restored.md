# BUG-5001: a healthy backup cannot be restored

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** With several regions, a healthy cluster's backup cannot be restored, even with `--accept-loss`, if `retain_bytes` keeps under 35 s of the log, or if one old object is lost under any retention.

**How to avoid it.** Keep minutes of the log, and copy the bucket.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of each script give the promise and the cause, which is from reading.

**Test.** [`keeping/short_retention_makes_a_forever_topic_unrestorable.py`](../testing/reproductions/keeping/short_retention_makes_a_forever_topic_unrestorable.py), [`keeping/one_lost_old_object_makes_a_backup_unrestorable.py`](../testing/reproductions/keeping/one_lost_old_object_makes_a_backup_unrestorable.py), listed as `open`.
