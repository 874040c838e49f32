# BUG-4186: asking for the last records of a short partition failed

2027-01-10. Severity: high. Status: **fixed**.

**How it showed.** In a second region, `kcat -o -3` ended with "Policy violation" on a topic that had an empty partition. No release had this.

**Cause.** librdkafka subtracts from the end, and stops at 0. Where offsets begin at 2^39, that gives one just below the first, which passed for another numbering's.

**Fix.** On Kafka's port, the 2^20 offsets below a numbering stand for its beginning, as 0 does. Another region's offsets reach those only after 549 billion records.
An earlier restore's could, from 128 ms sooner than they would reach the numbering itself. Its consumer would then repeat records, and skip none.

**Test.** `test_kcat_asks_a_second_region_for_more_last_records_than_there_are`.
