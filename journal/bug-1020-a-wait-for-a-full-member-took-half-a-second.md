# BUG-1020: a wait for a full member could hold an atomic append for half a second

2027-01-02. Severity: low. Status: **partly fixed**, for syncs of up to 20 ms, and wherever the member can leave.

**Kind.** Outages and stalls.

**What happens.** While a node's disk hovers at full, its lanes cannot do without it, and syncs take 40 ms or more, an atomic append can wait a little over half a second for its answer.

**How to avoid it.** Leave room on the disks, and keep `min_replicas` below the number of nodes.

**How it showed.** When BUG-350's fix changed the simulator's timing, `a_member_that_hovers_at_full_holds_no_append_for_half_a_second` measured 0.50 s with syncs of 20 ms. With syncs of 40 ms, 0.55 s was already on record.

**Cause.** A head waited 200 ms for a full member to be replaced. With two rounds of refusals, and their syncs, that left nothing to spare.

**Fix.** It waits 150 ms, which is three eighths of `failure_timeout`. The same test then measured 0.43 s, and 0.48 s with syncs of 40 ms.

**Cost.** If the controller takes 150 to 200 ms to replace a full member, appends are now refused meanwhile.

**Review.** An independent review ran that script with twelve seeds. With syncs of 20 ms, the longest wait fell from 0.51 s to between 0.46 and 0.48 s. So the gain is real, but the margin is small.
With syncs of 40 ms it was still 0.55 s.

**What is left.** [A full member now leaves](215-a-full-member-leaves.md) if `min_replicas` nodes have room, and syncs of up to 59 ms are then on time (`a_hovering_member_holds_no_append_for_half_a_second_if_syncs_are_slow`).
One that must stay is on time in its script, but has missed with slightly different timing (`a_hovering_member_that_must_stay_holds_no_append_for_half_a_second`).
`open_bug_a_hovering_member_that_must_stay_holds_no_append_long_in_any_seed` tries further seeds until one misses.

**Tried on 2027-01-08.** It misses under two salts of three, with 0.51 and 0.55 s. The head waits for a spare that was just full, to which the controller gives no lanes for 3 s.
Telling heads of that cut the wait to 0.41 s. But `a_region_that_filled_a_node_at_a_time_serves_reads_takes_a_trim_and_resumes` then took too few appends, for a reason that was not found. So it was not kept.
