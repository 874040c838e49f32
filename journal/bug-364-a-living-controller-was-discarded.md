# BUG-364: one small fault could leave a region without a controller

2027-01-02. Severity: high (outage). Status: fixed.

**How it showed.** Four ways, all in the simulator:

1. The network dropped everything for 2.5 s, and one node of three failed just after the heal. In 4 of 10 timings the region stopped.
2. A node whose disk hung kept a new controller from being formed. `exclude` and `exclude_after` did nothing, and `status` named nobody.
3. After a power cut, two nodes that could not hear each other both tried to form a controller, for as long as the cut lasted.
4. A disk from an earlier founding, which had committed nothing, stopped the region in 4 of 8 seeds.

**Causes and fixes.**

1. After an outage every node is leaderless, so the lowest began a new controller before Raft could elect a leader. The first promise ends the old group, and the new one
   needs every node. A group that still has its majority now gets 3 s first.
2. The node's promise never reached its disk, but its heartbeats showed it to be alive, which cancels an exclusion. It now stops sending them once its promise has waited
   for a write of 2 s. It is then down like any other: `status` names it and its disk, and `admin exclude` accepts it though it answers clients.
3. Each took the third node's promise from the other. One that is outbid now waits for 3 s. And if the report that `status` prefers awaits nobody, it uses one that does.
4. If the abandoned founding had drawn the higher number, it passed for a second history. A node that knows of no committed record, has no entry in any tail and has met no
   controller now drops its map and its opening records when it meets another history, and goes on as an empty one.

**Tests.** `testing/sim/tests/sim/forming.rs`, and mutants 564. `a_disk_from_a_founding_that_came_to_nothing_does_not_pass_for_the_region` no longer wipes that disk by hand.

**Cost.** If a group has its majority and still cannot elect a leader, the new controller comes 3 s later. A power cut is not delayed, since it leaves no member.
The times here grow with `failure_timeout`.

**What is left.** A hung disk together with the loss of the controller's majority still needs `exclude` or `exclude_after`, as a dead node does. An abandoned founding's disk that
has an uncommitted entry is still another history, for an operator to judge, since that entry may have been acknowledged.

**Review.** An independent review put an abandoned founding's disk in one or two nodes, of a serving region and of a stopped one, and cut the power at each step of dropping it, in 400 seeds.
Nothing was lost (`a_power_cut_while_a_founding_is_dropped_loses_nothing` keeps some). By reading, the promise that is lowered is safe: a controller needs two rounds from one process, and the second
raises it. On real processes with a hung fsync, `admin exclude` had regions of three and five nodes serving in 0.2 s, and the node rejoined when its disk did. The order's check was too lax ([BUG-512](bug-512-a-stopped-node-passed-for-a-hung-one.md)).
