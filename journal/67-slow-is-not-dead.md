# A slow lane was mistaken for a failed one

2027-01-01. Status: its longer wait for slow lanes is in use, and [88](88-one-scheduler.md) succeeds its window. Code: `crates/protocol/src/lane/atomic/coordinator.rs`.
Repeat with `sennit bench testing/workloads/capped.toml`, with `testing/compare/machines/capped`.

**The problem.** When a node was short of capacity, atomic appends waited 9 to 14 s while single ones waited 2.5, and
healthy nodes were dropped from their lanes. [Capped links](65-machines-differ.md) showed both on one machine. There were
three causes.

## Attempts were given up just before their answers

A decider waited 400 ms for a slot. Once a lane's commits took that long, every attempt failed, and each cost the lane a
record. In the simulator, with every disk slowed, the longest wait of an atomic append:

| Each write takes up to | Always 400 ms | Always 850 ms | **1 s, if the lane is answering others** |
|---|---|---|---|
| 200 ms | 1.2 s | 1.1 s | 1.1 s |
| 300 ms | 4.1 s | 2.0 s | 2.0 s |
| 500 ms | 8.1 s | 4.7 s | 3.5 s |
| 700 ms | 8.5 s | 8.4 s | 12.4 s |

The middle one failed a test, rightly: it kept readers waiting twice as long for a frozen lane. The last is worse once commits
take over a second, which we accept.

## Atomic appends lost every contest for room

A crowded head asked whoever had waited to send less. An atomic append is three commits long, so its window was cut in nearly
every round trip and sank to the floor, though it was 2% of the crowd. Now it is spared while batches are the crowd.

## A fixed allowance is a long time on a slow link

A node's heads could have 6 MiB uncommitted. On a slow link that took longer than the failure timeout, so the head
complained of whichever follower's queue was longest. Now the allowance shrinks while commits stay slow.

With the last two, behind capped links and flat out, **atomic p99 fell from 7.7–13.5 s to 0.6–0.8 s.** On one machine flat
out it fell from 1.7 s to 0.15 s in two runs, and to 1.0 s in the third. The queue is now the single appends': their p99
there rose from 0.09–0.2 s to 0.24–0.6 s, at the same rate or a little more.

**A wrong turn.** The first allowance was cut by any slow commit, and grew by a fixed step. Separate machines have a hiccup
every second or two, and the hottest lane then needs megabytes. In one run its appends were still 12 s behind 40 s after a
heal. Now only two slow round trips in a row cut it, and it grows in proportion. In the next run they were level after 25 s, but
that is one run each, on machines that changed in between.

**That had a price, found in review.** Growth in proportion does not even out the shares of lanes on one full link: in a
small model, four equal lanes ended at 10, 7, 7 and 75%. Now it grows by a fixed step once commits are half-way to slow, and
they end at 24 to 26%. A test shows the same of the real code. On a disk whose commits always take that long, an allowance
that was cut now needs some 190 round trips to grow back, where it needed 35.

Healthy nodes are still dropped when their host starves them: 13 times in ten minutes, among 48.
