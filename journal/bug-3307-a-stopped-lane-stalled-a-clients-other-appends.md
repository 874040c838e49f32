# BUG-3307: one append to a stopped lane stalled its client's appends to other lanes

2027-01-09. Severity: medium. Status: **partly fixed**.

**Kind.** Outages and stalls.

**What happens.** While a lane is stopped, one atomic append that needs it stalls the client's 4,096th later atomic append through the same coordinator, until it times out. After a raise, a stuck append of a named writer's, or to the raised topic, stalls all of its client's appends likewise.

**How to avoid it.** Give the client a short timeout, and restore the lane.

**How it showed.** An independent test of the core stopped one lane, and sent it an append. After another topic was raised, every append of that client waited for 14 s.

**Cause.** After a fence, a client waited for all of its appends to end before it sent any more. Also, a writer's window counts from its oldest unanswered append.

**Fix.** After a second, the client goes on without a silent lane whose appends have no key that has moved. Its later batches to that lane are marked, so that they cannot pass the stuck ones. The window is unchanged.

**Test.** `a_fence_does_not_hold_a_clients_appends_behind_one_to_a_silent_lane`. `open_bug_atomic_appends_pass_one_that_is_unanswered` shows what is left.
