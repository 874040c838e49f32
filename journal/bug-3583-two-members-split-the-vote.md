# BUG-3583: two members split the vote in a starved region

2027-01-09. Severity: medium. Status: **fixed**.

**How it showed.** Under `SENNIT_SIM_SALT=907`, `such_a_region_still_replaces_a_node_that_has_failed` had no controller 5 s after its leader was cut off.

**Cause.** Election timeouts are two ticks apart, which is less than a wait for a core. Two members became pre-candidates together, granted each other's pre-votes, and split the vote. The next try came a whole stretched timeout later.

**Fix.** A pre-candidate that hears from a rival with a longer log, or an equal log and a lower id, withdraws. It still grants every pre-vote that Raft would.
To refuse the worse rival instead would let a member that cannot reach a majority block one that can.

**Cost.** If the rival fails just then, the one that withdrew waits another timeout.

**Test.** `two_members_that_campaign_at_once_elect_one_of_them_without_another_timeout`.
