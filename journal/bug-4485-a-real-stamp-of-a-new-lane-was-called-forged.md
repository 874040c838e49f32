# BUG-4485: a real stamp of a new lane was called forged

2027-01-10. Severity: low. Status: **fixed**.

**How it showed.** In seed 991, one region grew from two lanes to three while a client of another was cut off. That client was given a context with a stamp of the new lane, and said that it was forged.

**The cause.** A client took any lane that its routes neither had nor planned for impossible. But its routes may be old, and a region may split while another cannot hear it.
In the same way, a conditional append whose bookmark had an anchor on such a lane was taken to be from another history.

**The fix.** Only a lane beyond the most that a cluster can have is refused at once. For any other, the client waits to hear of it.
A stamp is forged once a head has answered from beyond it and the lane is still unknown, since the client then has every split up to that answer (X4).
So a forged stamp that names both an unknown lane and a future epoch now ends in `NotYetHere` or `Unavailable`. Nothing can tell it from a real one, unless it is local ([BUG-4504](bug-4504-a-bookmark-from-a-missing-lane-waited.md)).

**The tests.** `a_context_from_a_lane_that_a_region_has_yet_to_hear_of_waits`, `a_guard_from_a_lane_that_the_client_has_yet_to_hear_of_waits`, `a_context_from_a_lane_that_its_epoch_did_not_have_is_forged`, and mutant 4485.
The client's test of contexts that cannot be honoured expected `Forged` for lane 99 of another region. It now expects that for lane 257, and `NotYetHere` for lane 99.
