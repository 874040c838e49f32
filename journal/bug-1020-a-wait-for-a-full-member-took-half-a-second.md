# BUG-1020: a wait for a full member could hold an atomic append for half a second

2027-01-02. Severity: low. Status: fixed.

**How it showed.** When BUG-350's fix changed the simulator's timing, `a_member_that_hovers_at_full_holds_no_append_for_half_a_second` measured 0.50 s with syncs of 20 ms. With syncs of 40 ms, 0.55 s was already on record.

**Cause.** A head waited 200 ms for a full member to be replaced. With two rounds of refusals, and their syncs, that left nothing to spare.

**Fix.** It waits 150 ms, which is three eighths of `failure_timeout`. The same test then measured 0.43 s, and 0.48 s with syncs of 40 ms.

**Cost.** If the controller takes 150 to 200 ms to replace a full member, appends are now refused meanwhile.

**Review.** An independent review ran that script with twelve seeds. With syncs of 20 ms, the longest wait fell from 0.51 s to between 0.46 and 0.48 s. So the gain is real, but the margin is small.
With syncs of 40 ms it was still 0.55 s.

**The second fix.** [A full member now leaves](215-a-full-member-leaves.md) if `min_replicas` nodes have room, and syncs of up to 59 ms are then on time (`a_hovering_member_holds_no_append_for_half_a_second_if_syncs_are_slow`).
One that must stay is on time in its script, but has missed with slightly different timing (`a_hovering_member_that_must_stay_holds_no_append_for_half_a_second`).
`a_hovering_member_that_must_stay_holds_no_append_long_in_any_seed` tries 15 further seeds.

**Tried on 2027-01-08.** It misses under two salts of three, with 0.51 and 0.55 s. The head waits for a spare that was just full, to which the controller gives no lanes for 3 s.
Telling heads of that cut the wait to 0.41 s. But `a_region_that_filled_a_node_at_a_time_serves_reads_takes_a_trim_and_resumes` then took too few appends, for a reason that was not found. So it was not kept.

**The last fix.** The same change passes that script too, on later code that has the fix of [BUG-2750](bug-2750-a-full-disk-was-compacted-only-to-the-brim.md). The earlier failure was not traced.
A node now tells the others that it was lately full, and no head waits for it. All 16 seeds are on time. Mutant 2752.
