# BUG-3024: an outage ended a large group's members for good

2027-01-09. Severity: high (a group stops). Status: **fixed**.

**How it showed.** An independent test of the interfaces found it on real processes. After an outage, all but one member of a group of over 12 had ended, if a standby had joined in another region. Over HTTP they gave empty batches for ever, and `sennit read` spun.

**The cause.** A member that has passed over some of the log must open it again. With a remote record in its place, that takes a request, which timed out. The member ended with that error, and went on giving it as retryable.

**The fix.** A member that has joined waits out any such failure. One that has ended gives `Left` in place of a retryable error.

**The cost.** None.

**The test.** `a_large_group_goes_on_after_an_outage_that_outlasts_its_clients_timeout`.
