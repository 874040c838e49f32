# BUG-3971: a leap of a node's clock passes for a queue

2027-01-09. Severity: low (slow). Status: **open**.

**Kind.** Slow heals.

**What happens.** If one node's monotonic clock leaps against the others', a backlog on a thin link drains little faster than it was written, for the next few seconds. Nothing is lost.

**How to avoid it.** Allow a few more seconds for a heal that follows the suspension or migration of a machine.

**How it showed.** Only in the simulator. Seed 96000026 said that an entry was missing, since `reshapes.rs` looks 2 s after the cluster is healthy. The entry was still on its way.
In a script, a backlog of 500 KB took 2.2 s after a leap of 3 s or of 100 ms, and 1.0 s with none.

**Cause.** `DelayFilter` measures one-way delays between two clocks, and takes the lowest of the last 2 to 4 s for the delay with no queue. A leap raises every later sample.
On a thin link `is_overrun` then pauses the backlog, and only the budget for live traffic is left.

**Remedies, none of them tried.** A node could forget its base delays after a late tick. That misses short leaps, and a peer whose clock stood still. A lower threshold would blind the pacer on a busy node, which needs it most.
Bounding the reading by the round trip, which one clock times, would cover them all.

**Test.** `open_bug_a_leap_of_a_clock_is_not_taken_for_a_queue`.
