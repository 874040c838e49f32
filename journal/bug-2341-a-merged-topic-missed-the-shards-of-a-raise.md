# BUG-2341: a merged topic's consumer missed the shards of a raise

2027-01-08. Severity: high. Status: fixed.

**How it showed.** A Kafka consumer followed `_merged.orders` while `orders` went from 2 shards to 8. It got 456 of 600 records, with no error, and under other offsets than a later consumer's.

**Cause.** The broker read a list of shards, which it took for final once the topics were settled. Only a reader of a whole topic takes on new shards.

**Fix.** It reads and counts whole topics. A commit from before the raise counts as having had nothing of the new shards, so it still resumes in another region.

**Test.** `test_a_merged_topic_takes_on_the_shards_of_a_raise`.

**Cost.** Finding an offset of a merged topic takes a lookup of each of its topics.
