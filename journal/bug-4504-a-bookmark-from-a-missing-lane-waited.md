# BUG-4504: a bookmark from a lane that the region lacks waited until its timeout

2027-01-10. Severity: low. Status: **fixed**.

Since the fix of [BUG-4485](bug-4485-a-real-stamp-of-a-new-lane-was-called-forged.md), a client waited to hear of an anchor's lane. A forged anchor, or one from beyond a restore to before a split, then failed only as `Unavailable`, which callers retry.
A guard with such a bookmark also held up its client's later conditional appends on that lane. No release had it.

The client now asks the epoch lane, which is the first to make a split. If the lane is still unknown with that answer (X4), the anchor is from another history, and a stamp is forged.
Nothing can say that of another region's lane, so such an anchor still ends in `Unavailable`, and such a stamp from a future epoch in `NotYetHere`.

The test is `handover::a_bookmark_from_a_lane_that_the_region_lacks_is_refused_at_once`, with mutant 4504.
