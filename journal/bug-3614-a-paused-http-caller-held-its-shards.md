# BUG-3614: a paused HTTP worker kept its shards for 19 s

2027-01-09. Severity: medium. Status: **fixed**.

**How it showed.** An independent test of groups paused a worker between its commit's headers and its body.

**Cause.** The fix of BUG-3026 counted a member as in use for the whole of a request, even while the node waited for the caller.

**Fix.** That wait counts as idle, and each piece of a long body starts the count again.

**Cost.** A caller that sends nothing for `max_idle_ms` in mid-request loses its member, as it does between requests.

**Test.** `a_member_is_idle_while_its_commit_awaits_its_own_body_but_not_while_it_awaits_its_context`.
