# 783: Overload in the seeds

2027-01-10. Status: in use. Code: `testing/sim/src/overload.rs`.

**The problem.** Only [scripts](720-batching-behind-a-node-that-lags.md) overloaded a region. Amid a seed's faults a retry is right, so no seed could call many of them a storm.

**The design.** As for [deadlocks](715-guards-lock-all-lanes-at-once.md#how-it-is-checked), one seed in 32 has a second world with no fault. Sixty clients offer three times what the nodes' CPUs can take, in one of four mixes of plain, atomic and conditional appends.
No append may fail, no lane may move, at most one in twenty may be sent again, and waits must be short once the backlog has gone.
