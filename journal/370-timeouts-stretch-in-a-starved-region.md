# Timeouts stretch while most nodes wait for a core

2027-01-08. Status: in use. Code: `control/health/failure_detector.rs`, `context/lag.rs`.
Repeat with `cargo test --workspace --test sim stillness`, or run `sennit bench` with twelve nodes under `taskset -c 0`.

## The problem

[The audit](350-the-audit-after-the-rebuild.md) saw a starved region place 3 to 20 lanes a second until its load stopped, and blamed heads' complaints.
That guess was mostly wrong. With twelve real nodes and their load on one shared core, complaints set only six nodes aside. Most moves were for silence,
for generations that did not open in 2 s, and for balance after each new leader. Every one of those timeouts was fixed, while everything that it timed had slowed a hundredfold.

## The design

Each node reports how late its ticks *keep* running: the lag that two ticks have both reached. The controller takes the value that over half of the nodes have.
Beyond 28 ms, that stretches its timeouts in proportion, up to sixteen times. They are those for silence, a hung disk, a complaint, an opening and an election.
[Ejection](281-one-rule-ejects-a-slow-node.md) adds six such waits to its slack.

| Twelve nodes on one core, 30,000 appends a second for 14 s | Before | After |
|---|--:|--:|
| Nodes set aside | 7 | 0 |
| Lanes placed for silence | 449 | 0 |
| For a generation that did not open | 106 | 0 |
| For a node that was set aside, or a missing replica | 197 | 0 |
| For balance | 79 | 7 |
| Acknowledged in a second | 23,000 | 29,000 |

Those are single runs, before elections stretched. Leaders changed 24 and 5 times, and not at all once elections stretched too. In both, appends waited for seconds and readers had not caught up 10 s after the end.

| Option | Why not |
|---|---|
| Stretch by the worst recent lag | One pause of a whole host would slow the next failover for seconds. A test covers that. |
| Stretch each node's timeout by its own lag, as a phi-accrual detector would | A throttled node would excuse itself. |
| Ignore complaints once a quarter are set aside | A second cut or hung disk would stop its lanes for good. |
| Stretch from 8 ms on | With waits of 25 ms, a node that was cut off kept its lanes for over a second. |

**The cost.** A silent failure in a starved region is found later: within 5 s, if waits reach 150 ms. A process that dies closes its connections, and is replaced at once as before.

A complaint's age also used to run from any earlier complaint at the same record, so an idle lane's second complaint was upheld at once. It now begins afresh.
