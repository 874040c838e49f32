# BUG-6105: a broker that is cut off reorders librdkafka's records

2027-01-10. Severity: critical. Status: fixed.

**How it showed.** In an independent test of BUG-3902's fix, a node was cut off from its peers for 6 s. Producers with no idempotence and `retries=0` had acknowledged records reordered and doubled, with no error. 0.7.0 does so too.

**Cause.** The other brokers left that one out of their metadata. librdkafka then drops its connection, and sends what that had to the new leader, without counting a retry.

**Fix.** librdkafka is told of every broker that has not been forgotten. So the old leader answers its own requests, and the producer gets an error for those that were not stored.

**Cost.** librdkafka's list of brokers has those that are down, and it may dial one before it finds another. Nothing is stored, and no other feature bears on it.

**Tests.** `test_a_leader_changes_only_when_its_node_stops`, and `renumbering/a_cut_off_broker_reorders_acknowledged_records.py`.
