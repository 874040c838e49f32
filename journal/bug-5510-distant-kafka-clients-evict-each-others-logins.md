# BUG-5510: distant Kafka clients evict each other's logins

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** 4,000 distant Kafka clients behind one address evict each other's logins for ever.

**How to avoid it.** Start them over ten seconds or more.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`herds/far_kafka_clients_evict_each_others_logins_for_ever.py`](../testing/reproductions/herds/far_kafka_clients_evict_each_others_logins_for_ever.py), listed as `open`.
