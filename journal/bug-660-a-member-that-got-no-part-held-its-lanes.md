# BUG-660: a new member that never got a large state held its lanes for ever

Date: 2027-01-02. Severity: high (outage). Status: fixed. It was in no release.

**How it showed.** In a review of [BUG-522](bug-522-a-long-catch-up-never-ends.md), a wiped node rejoined a region of three. Its link carried small messages and lost large ones.
No append was answered in the 40 s for which the test ran, though the other two nodes were healthy.

**The cause.** The node asked for the first part again and again, and its head took each request for progress. BUG-522's fix waits without a limit for a member that makes progress.
A head that was fetching a state was spared in the same way.

**The fix.** A request counts only if it goes further than the last. The wait has no limit only while whole parts arrive, at least one in `MAX_TRANSFER_WAIT`.

**The test.** `a_new_member_that_asks_for_a_state_and_never_gets_it_is_passed_over`, with a real controller. It failed before the fix, and the longest wait is now 0.4 s. Mutant 860.

**The cost.** A node that gets less than 1 MiB in 8 s cannot join a lane with a large state, if the lane can do without it. No format changed.

**What is left.** With no spare node, a lane still waits for as long as a slow member needs for its state ([BUG-361](bug-361-a-full-lane-state-stalls-the-region.md#what-is-left)).

**Review.** An independent review let the link fail in the middle of a transfer. With a spare node, appends waited 1.2 s. With none they waited 8.6 s, and 20 s if the link worked for a moment every 6 s. Both are the limits above.
