# BUG-5312: a broker goes by stale state

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** An idle broker judges batches by old configs. A fetch gets records for a moment after `DeleteRecords` has returned.

**How to avoid it.** Wait a second after a deletion, and send a probe after a change of configs.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of each script give the promise and the cause, which is from reading.

**Test.** [`kafka_groups/an_idle_broker_goes_by_old_configs.py`](../testing/reproductions/kafka_groups/an_idle_broker_goes_by_old_configs.py), [`kafka_groups/a_fetch_gets_records_after_their_deletion.py`](../testing/reproductions/kafka_groups/a_fetch_gets_records_after_their_deletion.py), listed as `open`.
