# BUG-4022: `group move` succeeded, and the old home took the group back

2027-01-10. Severity: high. Status: **fixed**.

**How it showed.** A test of processes failed once, at a load of over 130. In the simulator it shows at once, with no load, if the regions are half a second apart.

**Cause.** The new home has no member, so after a session of 3 s the old home's standby takes the operator's request for an abandoned one, and asks for the group in the next term.
If the operator settles the move before that request arrives, the command succeeds, and the higher term then wins. Nothing was processed twice, but the group worked where the operator had taken it from.

**Fix.** A member that finds an unsettled request now contests it within the same term, in a later round. A contest beats the request, but loses to its settlement. The member's own round trip brings it any settlement that was made in time, and the lease refuses a later one.
So either the move stands, or the operator sees the contest and asks again. Kafka's groups follow the same rule.

| Other option | Why not |
|---|---|
| Make a reserved claim last until the new home has had a member | It already did. The rival request is made before the claim is reserved. |
| Let members leave an operator's request alone | A command that was interrupted would stop the group until somebody ran it again. |
| Have the operator send heartbeats | A stall of the command would still open the race. |
| Confirm the move with another lease and round trip | It doubles the wait, and cannot hear a standby in a third region that is cut off. |

**What it leaves.** A move to the region that already has the group changes nothing, and so does not reserve it.

**Test.** `a_slow_move_that_succeeds_is_not_undone_by_the_old_homes_standby`, which was seen to fail before the fix, and a planted bug.
