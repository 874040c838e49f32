# BUG-1020: a wait for a full member could hold an atomic append for half a second

2027-01-02. Severity: low. Status: fixed.

**How it showed.** When BUG-350's fix changed the simulator's timing, `a_member_that_hovers_at_full_holds_no_append_for_half_a_second` measured 0.50 s with syncs of 20 ms. With syncs of 40 ms, 0.55 s was already on record.

**Cause.** A head waited 200 ms for a full member to be replaced. With two rounds of refusals, and their syncs, that left nothing to spare.

**Fix.** It waits 150 ms, which is three eighths of `failure_timeout`. The same test then measured 0.43 s, and 0.48 s with syncs of 40 ms.

**Cost.** If the controller takes 150 to 200 ms to replace a full member, appends are now refused meanwhile.

**Review.** An independent review ran that script with twelve seeds. With syncs of 20 ms, the longest wait fell from 0.51 s to between 0.46 and 0.48 s. So the gain is real, but the margin is small.
With syncs of 40 ms it was still 0.55 s.

**What was left.** [A full member now leaves](215-a-full-member-leaves.md) if `min_replicas` nodes have room, and syncs of up to 59 ms are then on time (`a_hovering_member_holds_no_append_for_half_a_second_if_syncs_are_slow`).
One that must stay is on time in its script, but has missed with slightly different timing (`a_hovering_member_that_must_stay_holds_no_append_for_half_a_second`).

**The fix.** That wait was in vain. The head counted as a spare a node that had just been full, to which the controller gives no lanes for 3 s. A node's inventory now says so.
Under three salts the longest wait is 0.41 s, where two of them gave 0.51 and 0.55. With a member that can leave it is 0.45 s.
