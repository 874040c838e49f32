# BUG-5503: listing topics exhausts a broker's memory

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** A thousand Kafka clients that list 9,000 topics at once kill a node of 2 GiB.

**How to avoid it.** Give nodes more memory, or name the topics.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`limits/listing_topics_exhausts_a_brokers_memory.py`](../testing/reproductions/limits/listing_topics_exhausts_a_brokers_memory.py), listed as `open`.
