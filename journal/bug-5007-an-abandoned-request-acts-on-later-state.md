# BUG-5007: an abandoned request acts on later state

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** A node that was cut off carries out an abandoned HTTP request or `DeleteGroups` later, and so deletes a later topic or later commits.

**How to avoid it.** Restart a node that was cut off while it had such a request.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of each script give the promise and the cause, which is from reading.

**Test.** [`sdk/an_abandoned_http_deletion_takes_a_later_topic.py`](../testing/reproductions/sdk/an_abandoned_http_deletion_takes_a_later_topic.py), [`kafka_groups/an_abandoned_deletion_takes_a_later_commit.py`](../testing/reproductions/kafka_groups/an_abandoned_deletion_takes_a_later_commit.py), listed as `open`.
