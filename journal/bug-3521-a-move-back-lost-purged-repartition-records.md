# BUG-3521: a Streams group that was forced away and moved back lost repartitioned records

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** In an independent test of the fix of [BUG-3324](bug-3324-a-forced-move-rolls-back-streams-state.md), which caused it, 11 payments totalled 1. No release had it.

**Cause.** Streams deletes the records of a repartition topic once it has committed them. East did so in a split, and far then overruled those commits. When the group came back before far had done that work, east no longer had the records.

**Fix.** `DeleteRecords` on a group's repartition topic first makes a round trip with every region, and is refused if one has seized the group. A region that seizes it later has the commits, and keeps them.

**Cost.** Each purge takes that round trip. While a region is out of reach, repartition topics grow, and Streams logs a warning at each attempt.

**Test.** `test_a_repartition_topic_is_purged_only_behind_commits_that_cannot_be_overruled`.
