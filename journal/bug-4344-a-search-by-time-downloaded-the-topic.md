# BUG-4344: Kafka's search for a recent time downloaded the whole topic

2027-01-10. Severity: medium (slow). Status: fixed.

**How it showed.** The offsets of a moment ago cost 870 to 900 MiB of downloads for a topic of 953 MiB, and as much again after each restart.

**Cause.** The search goes by producers' timestamps, which can be in any order. So a broker read from the first record, into an index that was only in its memory.

**Fix.** Lanes know [each topic's lead](692-a-topics-lead.md), and the search begins by the log's own times.

**Test.** `a_search_by_timestamp_begins_near_its_answer_and_never_after_it`. Mutant 4344.
