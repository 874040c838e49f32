# BUG-3083: one odd timestamp changed those of other producers' records

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** In an independent test of Kafka's clients, one record had no timestamp. sarama then dated the next 100, of another producer, in the year 58.

**Cause.** A fetch's batches mix producers, and give each timestamp as a difference from the first. sarama keeps that in nanoseconds, and reads a negative first one as the year 1.

**Fix.** A new batch begins where the difference would pass 32 bits, or the sign would change.

**Cost.** Smaller batches where timestamps are over 24 days apart.

**Test.** `test_an_odd_timestamp_leaves_its_neighbours_alone`.
