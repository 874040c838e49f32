# BUG-4763: a producer that may not read timed out on a stored batch

2027-01-10. Severity: medium. Status: **fixed**. It came from the fix of BUG-4570, and was in no release.

**How it showed.** From reading that fix, and then on real processes. After a restart, a producer whose token could only append sent a stored batch again, and got `REQUEST_TIMED_OUT` after 20 s. Each retry would get the same.

**Cause.** A token that may append may ask a head for a count. But a head that cannot count from memory leaves the rest to reads, which that token may not make. The broker took their refusal for an error that can pass.

**Fix.** The batch is acknowledged with no offset, as it was before BUG-4570's fix.

**What is left.** Such a producer gets no offset there, though one that may read does.

**Test.** `test_a_retry_is_acknowledged_though_its_token_may_not_read`, with mutant 4763.
