# BUG-2280: a change of coordinator crashed librdkafka's admin client

2027-01-08. Severity: low. Status: fixed.

**How it showed.** On a busy machine, the Python process of `test_a_coordinator_that_wakes_gives_no_stale_offset` died without a trace, as it asked for a group's offsets. The woken broker had taken the group for 100 ms, and resigned.

**Cause.** librdkafka's admin client follows a null pointer if `OffsetFetch` is answered with `NOT_COORDINATOR`. [That is known](https://github.com/confluentinc/librdkafka/issues/5040), and happens with Kafka too.
No core was kept, so it is the likely cause of this crash, and not a proven one.

**Fix.** Any broker answers `OffsetFetch`. One that is not the coordinator reads the group's shard to its end, as it does for [a fetch filter](313-a-fetch-filter-after-a-move.md), so the answer is never stale.
A broker that cannot read the shard, or knows of no group at all, must still give an error.

**Tests.** `test_every_broker_gives_a_groups_last_commit`.
