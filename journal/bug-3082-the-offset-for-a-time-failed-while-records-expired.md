# BUG-3082: the offset for a time was out of range while records expired

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** In an independent test of Kafka's clients, 3 to 14% of such calls failed on a topic that keeps 3 s.

**Cause.** Retention could take the oldest record between finding it and reading or numbering it. That was tried once.

**Fix.** The search begins again. After eight tries the error is a retriable one.

**Cost.** None.

**Test.** `test_no_time_is_out_of_range_while_trims_overtake_its_search`.
