# BUG-5501: frozen clients block others' appends

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** Frozen clients' half-sent requests block others' appends for as long as they stay frozen, on the native port and Kafka's.

**How to avoid it.** Kill the frozen clients.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of each script give the promise and the cause, which is from reading.

**Test.** [`limits/frozen_clients_block_large_appends_for_good.py`](../testing/reproductions/limits/frozen_clients_block_large_appends_for_good.py), [`limits/frozen_kafka_producers_stop_a_broker_for_minutes.py`](../testing/reproductions/limits/frozen_kafka_producers_stop_a_broker_for_minutes.py), listed as `open`.
