# BUG-5504: one fetch of a merged topic exhausts a broker's memory

2027-01-10. Severity: high. Status: **open**.

**Kind.** Hostile tokens.

**What happens.** One small fetch of a merged topic takes gigabytes of a broker's memory, with no grant.

**How to avoid it.** Keep Kafka's port from clients that you do not trust.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`limits/one_fetch_of_a_merged_topic_exhausts_a_brokers_memory.py`](../testing/reproductions/limits/one_fetch_of_a_merged_topic_exhausts_a_brokers_memory.py), listed as `open`.
