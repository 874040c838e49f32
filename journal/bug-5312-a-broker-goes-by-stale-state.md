# BUG-5312: a broker goes by stale state

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** An idle broker judges batches by old configs.

**How to avoid it.** Send a probe after a change of configs.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of each script give the promise and the cause, which is from reading.

**Fixed so far.** A fetch got records for 100 ms after `DeleteRecords` or `erase` had returned, since neither waited out the broker's check for trims. Both now do ([BUG-5101](bug-5101-a-member-gets-erased-entries-from-read-ahead.md)).

**Test.** [`kafka_groups/an_idle_broker_goes_by_old_configs.py`](../testing/reproductions/kafka_groups/an_idle_broker_goes_by_old_configs.py), [`kafka_groups/a_fetch_gets_records_after_their_deletion.py`](../testing/reproductions/kafka_groups/a_fetch_gets_records_after_their_deletion.py). The first is listed as `open`.
