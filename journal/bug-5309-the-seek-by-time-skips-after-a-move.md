# BUG-5309: the seek by time skips after a move

2027-01-10. Severity: critical. Status: fixed.

**How it showed.** An independent test of Kafka's groups followed the manual after a foreign offset, and sought a time before its last record. It never got the records that the new region had written earlier in a split.

**Cause.** The advice was wrong. A time is no place in a partition that several regions write.

**Fix.** The manual now says to commit stored offsets to a group too, and to go on from that group's offset, which rests on a bookmark. It allows a time only where one region writes the partition. No code changed.

**Test.** `kafka_groups/the_manuals_seek_by_time_skips_after_a_move.py` follows the new words, and with `time` the old ones, which still skip. `test_group_places.py` holds that such a group's offset skips nothing.
