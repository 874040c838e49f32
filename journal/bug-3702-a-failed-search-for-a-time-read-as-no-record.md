# BUG-3702: a failed search for a time read as "no record is so late"

2027-01-09. Severity: high. Status: fixed.

**How it showed.** [A review of the listener's codes](541-what-kafka-clients-do-with-other-codes.md) found it. On a topic with entries from release 0.4.0, Java's `offsetsForTimes` returned null for a time that a record had. Callers take null to mean the end.

**Cause.** The search failed with `UNSUPPORTED_FOR_MESSAGE_FORMAT`, as a fetch does there. In `ListOffsets`, that is Kafka's way to say that records have no timestamps, and Java's client raises nothing for it.

**Fix.** It fails with `UNKNOWN_SERVER_ERROR`, and the broker logs the reason. Every client raises that, or asks again.

**Test.** `test_a_topic_with_older_entries_is_refused_until_they_are_trimmed`.
