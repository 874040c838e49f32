# BUG-5304: a recreated topic makes a group skip

2027-01-10. Severity: critical. Status: fixed.

**How it showed.** In an independent test of Kafka's groups, one of a merged topic's two topics was recreated. Its group lost its commit, and skipped the other's records. Also, a commit that was out of range outlasted its topic.

**Cause.** A commit was dropped if any of its bookmark's topics was deleted, and never if it had no bookmark. A running consumer's offset was called a deleted topic's, which is out of range.

**Fix.** A commit lapses once all of its topics are gone. `Commit::predates` decides that for `OffsetFetch`, snapshots and trims alike, and replaces a probing read. A commit that is out of range names its topic by [a bound](bug-5303-a-moved-kafka-group-skips-kept-records.md).
A merged topic's old offset is foreign, so a fetch refuses it, and the group goes on from its bookmark, with nothing had of the new topic.

**Cost.** A running consumer of such a merged topic gets `POLICY_VIOLATION`, and needs a restart or a rebalance. A commit that 0.7.0 stored with no bookmark is judged by its offset, so one of 0, or from after an overrule or a restore, can still outlast its topic.
Raises, erasures, growth, new regions and quotas change no topic's id.

**Tests.** `test_a_merged_group_keeps_its_place_in_the_topics_that_were_not_recreated`, `test_a_commit_that_is_out_of_range_goes_with_its_topic`, both properties, and mutant 5304.

**Review.** An independent test found that kafka-python reset a merged group while one of its topics was deleted and not yet created again. That partition now gets `POLICY_VIOLATION`.
