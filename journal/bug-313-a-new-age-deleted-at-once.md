# BUG-313: a topic's new age deleted at once if another topic had that age

2027-01-02. Severity: high (lost data). Status: fixed. The tests are in `testing/sim/tests/sim/retention_changes.rs`.

**How it showed.** A `forever` topic with entries 30 s old was given 20 s. Beside a topic of 21 s it kept them for 20 s more, as TRIM.md says. Beside one of 20 s it lost them at once.

**The cause.** The epoch lane samples the region's order once for each age, and every topic of that age took the newest sample that had expired.

**The fix.** The catalogue remembers the epoch in which each topic's retention last changed. Only a sample of that epoch or a later one counts for the topic.

**The test.** `a_new_age_counts_from_the_change_though_another_topic_has_it_already`, and mutant 513.

**The cost.** Version 5 adds an epoch to each topic in the epoch lane's state.

**What is left.** At version 4 that epoch is not in checkpoints or catch-ups, so there the age begins again for every topic that has it.

**Review.** An independent review made the change in another region, and restarted every node there. The fix held, and the entries went once the age had passed. At version 4 a failover
did lose them ([BUG-504](bug-504-two-losses-before-an-upgrade-is-finalized.md)).
