# BUG-3081: the commits of deleted topics filled a Kafka group's limit

2027-01-09. Severity: high. Status: fixed.

**How it showed.** In an independent test of Kafka's clients, a group consumed a new topic each day, and the old one was deleted. In the end it could never commit again.

**Cause.** Such commits were hidden when they were read, but were kept and counted for ever.

**Fix.** A coordinator drops them, from every group of its shard, before each snapshot and before it refuses a commit for want of room.

**Cost.** A lookup of each topic at those times.

**Test.** `test_the_commits_of_deleted_topics_take_up_none_of_a_groups_room`.
