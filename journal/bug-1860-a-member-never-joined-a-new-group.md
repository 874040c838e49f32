# BUG-1860: a member never finished joining a new group

2027-01-08. Severity: high (a hang). Status: **fixed**.

**How it showed.** In [the audit](263-the-audit-of-0.5.md), `join_group` had not returned after a minute. The member's heartbeats stopped 50 ms before the balancer moved its log's lane.
We first blamed a full disk, but 132 joins among full disks all ended. With lanes moving, 4 of 172 hung.

**The cause.** The plan that settles a proposal or a takeover has a leased guard. A new head, or a pause of the client, makes that stale. The refusal names the head's clock, which need be no entry's stamp.
The member waited to read that stamp, and sent no heartbeat meanwhile, so nothing ever took its reader there.

**The fix.** A stale guard counts as a plan that failed, which is tried again after the next heartbeat. All 180 joins then ended.

**The test** is `a_member_whose_plan_is_refused_as_stale_tries_again`, which fails without the fix.
