# BUG-3054: racing changes of configs emptied a compacted topic

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of Kafka's tools set `cleanup.policy` and `retention.ms` at once, and half of 20 compacted topics lost their records. Changing the policy and back dropped a topic's own retention.

**Cause.** The broker derived a retention from a stale read, and wrote it and the configs separately. A native retention showed as `retention.ms`, but was not stored as that. Regions merged configs whole.

**Fix.** One request, `ChangeTopic`, replaces the two. It is conditional on a digest of both settings and their histories, and the broker works its change out again after a conflict. It stores the configs that it showed. Regions merge configs by name.

**Other ways.** A sum of revisions cannot serve as the condition, since merging another region's change need not raise it.

**What the fix broke.** An independent test of it emptied a topic: the stored `retention.ms` outlived a later native `forever`, and came back when compaction ended. Concurrent values of it were also merged as text. A native change now rewrites that config, and after concurrent choices the broker shows and stores the longest.

**Cost.** Format 7 keeps a revision for each config that was changed. Once those names take 4 KiB, the next change counts as one of every config.

**Test.** Three in `testing/kafka/test_late_requests.py`, and `concurrent_changes_of_different_configs_all_survive`.
