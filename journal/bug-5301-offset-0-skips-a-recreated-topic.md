# BUG-5301: offset 0 skips a recreated topic

2027-01-10. Severity: critical. Status: fixed.

**How it showed.** In an independent review of 0.7.0, a Kafka consumer of a recreated topic asked for offset 0, or for the last ten records, or had committed 0. It was told "out of range", and went to the end.

**Cause.** The SDK and the broker each had their own rules for an offset. The broker's asked whether it was a deleted topic's before it asked whether it stood for the beginning.

**Fix.** `OffsetNumbering::classify` in `wire` is the only judge, and says that an offset is so many entries in, a deleted topic's, or foreign. `OffsetFetch` gives the first offset for any commit that stands for the beginning, since sarama resets from a lower one.

**Cost.** None. Only Kafka's clients may undershoot, since the SDK's callers can ask for the first offset. The rule is the same after restores and overrules, and in every region. Nothing stored changes.

**Tests.** `test_offset_0_is_the_beginning_of_a_recreated_topic`, the property `an_offset_never_names_two_entries_and_only_a_deleted_topics_is_called_so`, and mutant 5301.
