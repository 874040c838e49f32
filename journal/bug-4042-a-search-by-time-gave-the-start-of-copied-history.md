# BUG-4042: a search by time gave the start of copied history

2027-01-10. Severity: critical. Status: fixed.

**How it showed.** Ten days of records were copied in with their timestamps. Every time in those days gave offset 0, so a job that read one day got nothing, and no error.

**Cause.** A record counted as late enough by the later of its timestamp and the time at which it was logged. We had guessed that an early answer was always safe. It is for the start of a range, but not for its end.

**Fix.** The search goes only by the timestamp that a fetch gives: the producer's, or for a native entry the log's.

**Cost.** As in Kafka, a search passes records whose producer's clock was slow.

**Tests.** `test_a_time_finds_its_record_in_copied_history`. The test of logged times now uses native entries, and the audit of Kafka's clients judges a search by fetched timestamps.
