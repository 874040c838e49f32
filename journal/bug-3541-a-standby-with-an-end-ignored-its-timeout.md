# BUG-3541: a standby with an end ignored its timeout

2027-01-09. Severity: medium. Status: **fixed**.

**How it showed.** An independent test once saw a member with `follow=False` wait without limit. A script showed that it does so if its region stops answering while it stands by.

**Cause.** It waits to hear from the other shards' owners, and a member that has joined retries its heartbeats for ever.

**Fix.** It fails with `TimedOut`, which is retryable, once it has read back none of its own records for the client's timeout.

**Cost.** None.

**Test.** `a_standby_with_an_end_gives_up_in_an_outage`.
