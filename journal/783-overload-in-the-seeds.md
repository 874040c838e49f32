# 783: Overload in the seeds

2027-01-10. Status: in use. Code: `testing/sim/src/overload.rs`.

**The problem.** Only [scripts](720-batching-behind-a-node-that-lags.md) overloaded a region. Amid a seed's faults a retry is right, so no seed could call many of them a storm.

**The design.** As for [deadlocks](715-guards-lock-all-lanes-at-once.md#how-it-is-checked), one seed in 32 has a second world with no fault. Sixty clients offer three times what the nodes' CPUs can take, in one of four mixes of plain, atomic and conditional appends.
No append may fail, no lane may fail over, at most one in twenty may be sent again, and waits must be short once the backlog has gone.

**What it found.** [BUG-4532](bug-4532-atomic-appends-stormed-an-overloaded-region.md), at once.

**Planted bugs.** With patches 4400 and 715 in one build, seeds 6 and 38 found the storm, and 7 and 23 the deadlock. Those are the first two of each kind that were tried.

**A wrong guess.** The first check was that no lane moves at all. Five seeds failed it, and the one that was traced had only moved the epoch lane for balance. It now allows the balancer's moves, and no others.
