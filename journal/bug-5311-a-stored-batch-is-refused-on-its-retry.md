# BUG-5311: a stored batch is refused on its retry

2027-01-10. Severity: critical. Status: fixed.

**How it showed.** In an independent test of Kafka's groups, a stored batch's answer was lost. Its retry was refused for good, since its timestamp had aged past the topic's limit, or the topic had become compacted.

**Cause.** The broker judged the records before the lane could call them a repeat. BUG-3059 had mended that only for sizes.

**Fix.** A numbered batch that breaks any of its topic's rules is sent to its lane as one that may only be a repeat. If it is none, the producer gets the rule's own error.

**Cost.** Such a refusal takes a round trip to the lane, so it waits while the lane is down, and can meet a quota. Nothing new is stored.

**Test.** `test_a_broker_that_has_been_idle_goes_by_new_configs_but_still_knows_a_retry`.
