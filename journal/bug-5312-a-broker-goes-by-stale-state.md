# BUG-5312: a broker goes by stale state

2027-01-10. Severity: critical. Status: fixed.

**How it showed.** An independent test of Kafka's groups showed both on real processes.

**Deleted records.** A fetch got records for 100 ms after `DeleteRecords` or `erase` had returned, since neither waited out the broker's check for trims. Both now do ([BUG-5101](bug-5101-a-member-gets-erased-entries-from-read-ahead.md)).

**Old configs.** A broker judged a batch by the topic that it remembered, and only then looked it up again. So after a lull it stored what the configs had long refused.
A lookup is now a lease of one second. A topic in use renews it in the background, the first batch after a lull waits for a new one, and `AlterConfigs` waits the lease out.
That costs such a batch one round trip, and a change of configs one second. No batch waits over 250 ms, so appends go on by the last configs while the epoch lane is down, when none can be changed. No other region or full disk holds a lookup up.
`test_every_broker_enforces_a_new_limit_on_batches_but_still_knows_a_retry` has lost the probes that eased it, and `test_a_broker_that_has_been_idle_goes_by_new_configs_but_still_knows_a_retry` is new.

**Scripts.** `an_idle_broker_goes_by_old_configs.py` and `a_fetch_gets_records_after_their_deletion.py`, in `testing/reproductions/kafka_groups`.

An independent test of the fix queued a batch behind a fetch. Its wait for the lookup counted from its arrival, and so was already over. It now counts from when its handling begins (`kafka_groups/a_queued_batch_is_judged_by_old_configs.py`).
