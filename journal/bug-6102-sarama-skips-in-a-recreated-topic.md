# BUG-6102: sarama skips in a recreated topic

2027-01-10. Severity: critical. Status: fixed.

**How it showed.** In an independent test of the fixes, sarama stored its own offsets of a topic that had a deleted one's name. From 0, or from an earlier region's offset, it went to the end with no error.

**Cause.** BUG-5306's fix tells sarama that a whole partition begins at 0. A deleted topic's offset then seemed in range, its fetch failed, and sarama rejoined for ever. The change that ended that gave such topics their real earliest offset, and so brought the skip back.

**Fix.** Such a topic begins at 0 too, and sarama's fetch from a deleted topic's offset gets the beginning.

**Cost.** sarama then gets every record of the new topic, whatever `Offsets.Initial` says, and no error. Once the partition has been trimmed it finds the offset out of range, and after an overrule or a restore it is refused, both as before. Nothing is stored.

**Tests.** `test_sarama_skips_nothing_of_a_recreated_topic_from_0_or_from_a_deleted_topics_offset`, `kafka_groups/sarama_skips_in_a_recreated_topic.py`, and `kafka_groups/sarama_never_resets_from_a_deleted_topics_offset.py`.
