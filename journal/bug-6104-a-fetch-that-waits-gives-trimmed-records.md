# BUG-6104: a fetch that waits for its quota gives trimmed records

2027-01-10. Severity: high. Status: fixed.

**How it showed.** It was a lead of an independent test of BUG-5312's fix, from reading.

**Cause.** A fetch checked its records for trims, and then waited for its token's quota and for memory. A trim or an erasure could finish meanwhile.

**Fix.** It checks again after those waits. That asks a node only if the first check's lease has run out. If no node answers in 2 s, the records are read again, as at the first check.

**Test.** `test_a_fetch_that_waits_for_its_quota_gets_no_record_that_was_trimmed_meanwhile`
