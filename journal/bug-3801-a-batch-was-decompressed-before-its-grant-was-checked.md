# BUG-3801: a batch was decompressed before its grant was checked

2027-01-09. Severity: medium. Status: **fixed**.

**How it showed.** In [the sweep of the largest requests](550-every-request-at-its-largest.md), a token with no grants had 240 MB decompressed for each request of 1 MB. Another token's producer waited 4.9 s.

**Cause.** Only the lane's node checked the grant. A request's batches were all decompressed in one step.

**Fix.** The broker checks the grant first, and gives way after each large batch.

**Test.** The end of `test_a_producer_that_may_not_read_gets_its_offsets`. No test fails without the giving way.
