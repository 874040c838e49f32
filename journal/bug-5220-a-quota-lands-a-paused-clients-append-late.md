# BUG-5220: a quota lands a paused client's append late

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** Under a quota, a paused client's append through HTTP or Kafka's port lands many seconds late, over its successor's.

**How to avoid it.** Fence successors with a guard.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of each script give the promise and the cause, which is from reading.

**Test.** [`reports/a_quota_lands_a_paused_http_callers_append_late.py`](../testing/reproductions/reports/a_quota_lands_a_paused_http_callers_append_late.py), [`reports/a_quota_lands_a_paused_kafka_producers_record_late.py`](../testing/reproductions/reports/a_quota_lands_a_paused_kafka_producers_record_late.py), listed as `open`.
