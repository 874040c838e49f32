# Repeated messages prolonged the stall after a failover

2027-01-01. Status: in use. Code: `crates/protocol/src/lane/replica/follower.rs`.
Repeat with `sennit bench testing/workloads/failover.toml`.

**The problem.** With a node frozen at 1.5 M/s, its lanes were led again after 0.5 s, and yet atomic appends and readers
waited up to 1.2 s. On separate machines a kill had once stalled a lane for 1.2 s, and we had not known why. These are
single runs on a busy 32-core virtual machine, with six nodes and the logs in memory.

**The kill** was a timer. A new head sent its log to a follower that did not yet have the new map, and so ignored it. The
head then held back the repeat for a time that grew with the size: a second for 8 MB. Now a follower asks when it is
ready, and the timer is gone. Killing a hot head or the controller's leader then stalled nothing for more than 51 ms,
but for one run in which atomic appends waited 222 ms. Their steps had reached a new head before it opened, so **a head now
tells the others when it opens.**

**The freeze** was work that bred. We counted the rare branches in the second after the failover:

| | Count | Cause | Now |
|---|---|---|---|
| Slots disowned | 12,700 | After a failover, steps were repeated at 15, 37 and 70 ms, faster than a busy lane answered | One repeat at once, and then the usual 200 ms |
| Attempts that lost to a twin | 4,000 | A client's retry began a second agreement | It joins the one under way |
| Attempts given up | 1,100 | Their patience ran out just as the new head came | It starts again with a new head |

Each retry of a batch also searched all of the unfinished decisions, for nothing.

**What it gave.** At 1 M/s a freeze now costs [0.53 to 0.57 s](13-lanes-epochs-timeouts.md). At 1.5 M/s on the same busy
machine we could show no gain: one run's two freezes cost 1.2 and 3.4 s. The five survivors were then nearly full, and a
backlog drains only at the speed that is spare. That led to [the work on where a dead node's load
goes](460-the-figures-of-0.2.md#scale).

**The wrong guess** was that a lost step explained the freeze too. Telling the others changed nothing there.
