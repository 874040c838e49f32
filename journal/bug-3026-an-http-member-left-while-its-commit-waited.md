# BUG-3026: an HTTP member was dropped as idle while its commit waited

2027-01-09. Severity: medium (work is done again). Status: **fixed**.

**How it showed.** An independent test of the interfaces found it on real processes. A commit waited for its context for longer than `max_idle_ms`, and then got `unknown_member`.

**The cause.** A member counted as in use only once the request had locked it, which follows the waits for its body, its topic and its context.

**The fix.** It is in use from the arrival of a request until that ends, but for the wait for its body (BUG-3614).

**The cost.** None.

**The test.** `a_member_is_idle_while_its_commit_awaits_its_own_body_but_not_while_it_awaits_its_context`.
