# BUG-5306: sarama skips from another region's offset

2027-01-10. Severity: critical. Status: **partly fixed**.

**Kind.** Lost data and wrong answers.

**What happens.** A sarama consumer that stores its own offsets skips records in silence if its offset is of a higher numbering, as after a move to an earlier region, or is of a lower one on a partition that has been trimmed.

**How to avoid it.** Set `Consumer.Group.ResetInvalidOffsets = false`, or commit to a group instead.

**How it showed.** An independent test with real frameworks gave sarama an offset of another region, and then 0 in a second region. Each time it went to the end.

**Cause.** sarama holds a start against the two answers of `ListOffsets`, and sends no fetch if it is outside them. So no broker ever sees the offset.

**Fix, in part.** A client that names itself `sarama` in `ApiVersions` is told that the earliest offset is 0, while the partition has lost no record. That stands for the same place. It then fetches from 0, or is refused a lower numbering's offset.

**Why the rest is open.** The broker's only say is in those two answers, and sarama also starts from them. On a trimmed partition, an earliest offset of 0 would keep an overtaken group from ever resetting, since sarama does not reset after a fetch's error.
An end above every numbering would have to stand for "the end at the first fetch", which can skip records, and every lag would be false. An error from `ListOffsets` would stop all consumers.

**Cost.** A monitor that is built on sarama shows 0 as the oldest offset of such a partition, and so too high a count of records, outside the first region. Nothing is stored.

**Tests.** `test_sarama_is_told_that_a_whole_partition_begins_at_0`, and `outside/a_sarama_group_skips_from_another_regions_offset.py`, which is listed as `open` with `downward`.

**Review.** An independent test found that goka never finished loading an empty table that began at 0. An empty partition now has its true earliest offset.

That test also found that sarama, told 0 for a recreated topic, took a deleted one's offset to be in range, and rejoined for ever. Such a topic now gives its real earliest offset (`kafka_groups/sarama_never_resets_from_a_deleted_topics_offset.py`).
