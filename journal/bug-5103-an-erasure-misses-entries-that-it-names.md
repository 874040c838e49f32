# BUG-5103: an erasure misses entries that it names

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** An erasure misses a topic that was made again across a split, the shards of a raise, or what another region's `--from end` bookmark had passed.

**How to avoid it.** Read the topic afterwards, and erase again.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of each script give the promise and the cause, which is from reading.

**Test.** [`keeping/an_erasure_misses_a_topic_that_a_split_hides.py`](../testing/reproductions/keeping/an_erasure_misses_a_topic_that_a_split_hides.py), [`keeping/an_erasure_by_bookmark_misses_the_shards_of_a_raise.py`](../testing/reproductions/keeping/an_erasure_by_bookmark_misses_the_shards_of_a_raise.py), [`keeping/an_erasure_by_another_regions_end_takes_nothing.py`](../testing/reproductions/keeping/an_erasure_by_another_regions_end_takes_nothing.py), listed as `open`.
