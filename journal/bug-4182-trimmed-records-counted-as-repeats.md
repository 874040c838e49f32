# BUG-4182: trimmed records counted as repeats

2027-01-10. Severity: high. Status: **fixed**.

**How it showed.** BUG-3074's script failed. A moved Kafka group was refused its offset because five committed records would come again, though its new region had trimmed them. No release had this.

**Cause.** The fix of BUG-3080 took the repeats to be all that the commit's bookmark covers beyond the offset.

**Fix.** It leaves out what is below each shard's floor. That takes one more count, and only if there are repeats and a trim.

**Test.** `test_records_that_are_trimmed_are_no_repeats`.
