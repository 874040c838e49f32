# BUG-3075: any appending token could create `_kafka.groups` first

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** In an independent test of access, a token with `--append all` created that topic. Commits then expired with the region's retention. With one shard, no group could ever commit.

**Cause.** Brokers took any topic of that name for theirs, and only the SDK refused to delete it.

**Fix.** The catalogue refuses any other count than 16, a retention under 31 days, and a deletion. No token may trim the topic, since only nodes know what has been written again. A coordinator adds the shards that an existing topic lacks, and a retention that is too short counts as `forever`.

Appends still follow the grants, as they do for a native group's log, because `sennit group move --kafka` makes them. A cluster without tokens cannot tell a node's trim from a client's.

**Cost.** A lookup for each change of coordinator.

**Test.** `test_nobody_gives_the_groups_topic_another_count_or_a_shorter_retention` and `test_a_token_reaches_only_the_groups_that_it_is_granted`. Mending needs a topic that 0.5.0 made, and was tried once on such a cluster.

**What the fix broke.** An independent test of the upgrade found that a short retention which 0.5.0 had stored became `forever`, so the bucket deleted nothing. It now becomes 31 days.
