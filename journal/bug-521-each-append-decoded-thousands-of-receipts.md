# BUG-521: each append could decode and encode thousands of receipts

Date: 2027-01-02. Severity: medium (outage). Status: fixed. No release had it.

**How it showed.** In a review of [BUG-361](bug-361-a-full-lane-state-stalls-the-region.md). With 15 writers that took turns on a lane, each with 4,000 receipts unconfirmed, an outcome took 0.6 µs to record.
With 20 it took 310 µs, at optimisation level 1. Every replica does that on its protocol thread, so a few thousand such appends would outlast `failure_timeout`.
We measured the table alone: 48 busy writers of the Python SDK, on real nodes, did not show it.

**The cause.** Only 16 such rows may be open. With more, each append opened its writer's row, and closed the one that was needed soonest.

**The fix.** Each append pays for closing at most 128 receipts, on average. So large rows stay open while they are in use, and are closed over the appends that follow. Which rows are open changes no answer.

**The test.** `writers_with_many_receipts_that_take_turns_stay_open_until_they_are_quiet`. Without the fix, each of its 2,000 appends opened a row. Mutant 721.

**The cost.** While such writers are busy, and until the lane has had more appends, a checkpoint encodes their receipts on the protocol thread, as 0.3.0 did. A lane has at most about 1.3 million.
