# BUG-4501: a head refused a real stamp of a lane that it had not heard of

2027-01-10. Severity: low. Status: **fixed**.

A head that had no news of a split for a second refused an append as `UnknownContext`, if its client had seen a stamp of the new lane. No release had splits. It is a relative of [BUG-4485](bug-4485-a-real-stamp-of-a-new-lane-was-called-forged.md).

Only the epoch lane now denies that a lane exists, and only after a commit, as a lane denies its own stamps. Until then the client is told to retry.

The test is `handover::a_head_that_has_yet_to_hear_of_a_lane_does_not_call_its_stamp_forged`, with mutant 4501.
