# A region can go on without an excluded node

2027-01-01. Status: in use. Code: `protocol/src/control/bootstrap.rs`, `replica/recovery.rs` and `client/src/machine/read/open.rs`.
Repeat with `cargo test -p sennit-protocol --lib model -- --nocapture` and `cargo test -p sennit-sim --test missing_nodes`.

## The problem

Outside testing of 0.2 cut the power of a four-node region and brought three nodes back. No lane served, and no entry could
be read. The same happened with one node in maintenance while two others restarted. The only way on was `forget`, which is
permanent. [Journal 1](01-members-are-runs.md) had accepted this cost, and had not noticed that it covered reads.

## What we hoped for, and why it is impossible

We first tried to let a lane go on under the strict rule if all of its known members answer, or if one of them never
restarted. Both are unsafe. Say that the newest map which anyone shows puts the lane on A, B and C, and X is missing. While C was
cut off, the lane may have moved to A, B and X, and committed there. If A and B then come back on old copies of their disks, X
holds the only copy, which promise 1 says is enough. Nothing that A, B or C can say tells this from the harmless case. It would
help if every move had to be on all the old members' disks, but a move is usually made because one of them is dead.

So under the strict rule, only a lane whose members have **all** kept running can take appends. It did so in 0.2 as well, but in a
region of four nodes there is no such lane once the controller has lost its majority.

We also considered not waiting for a node that had been drained, or that the controller knew to hold nothing. An old copy of
a disk can say that long after the node has been given lanes again. To be safe, giving them back would have to wait for every other node, and
so would fail just when the spare is needed. We left that to the operator's command.

## What was done

**Reads.** A committed record never changes, so any replica may serve those that it knows to be committed. A reader that cannot
find its end within a second now starts without it, goes on looking, and fails with `EndUnknown` if it runs out of entries first.
Our first version missed each lane's last record, because only the next record says that one is committed. A store that has been
idle for 250 ms now writes that down, at the cost of one write for each burst.

**`admin exclude`** stops both waits: the controller's for a promise, and a lane's for a member's log. A lane still needs one member
whose log reaches its last known generation, so empty disks are never trusted. The exclusion ends by itself when the node returns.

**`exclude_after`** does the same with nobody to vouch for the disks, so it needs two of them.

The first design of the setting had only that rule, for any number of missing nodes. It is unsafe with no disk fault at all. Split a
region of four in halves. The half with the controller's majority moves a lane to its own two nodes. The other half, which has two of the
lane's old disks, excludes them and opens the lane too. So a controller is formed without at most `min_replicas - 1` nodes, who cannot
commit by themselves. A controller that is running knows every replica set, and may exclude any number.

## A member that has no record yet

When nodes crash one after another, a lane can be left on the last of its old members and a recruit, in a generation that never opened. If that
old member is then excluded, only the recruit can say that the generation committed nothing. Its disk has no record of the lane, so the first
rule took it for an empty one, and the lane waited (BUG-156).

| Option | |
|---|---|
| Tell the operator to overrule the lane | Not chosen. The command's assumption was true, and `overrule` trusts empty disks too. |
| Trust any disk for a generation that is not known to have opened | Not chosen. It may have opened, and the recruit may have been wiped since. |
| Trust a disk that had a map at start-up | Not chosen. A wiped disk has one after its second start. |
| **Trust a disk that has served the run which the generation names** | Each disk keeps the ids of its last 16 runs beside the map. An empty disk never passes. |

A copy that was made during that run does pass, as one made during the lane's last known generation always did. Neither rule assumes that it is noticed.

## Evidence

The model checker has a new step. Some nodes are cut off and keep running, the others promise, and the map falls back to the newest that
they have. Two of its tests expect a violation, which shows that the others could find one.

| Rule | Faults | Result |
|---|---|---|
| The command, its assumption true | two restarts, on whole, old or empty disks | safe |
| The command, its assumption false | one restart | loses a committed record |
| The setting | the same schedules, with two replicas and with three | safe |
| The setting | a generation that some nodes never heard of | safe |
| The setting, if it excluded two nodes | the same | loses a committed record |

Three larger searches, of 7, 7 and 61 million states, add a new generation and a second restart or a second missing node, and are safe.
It does not model the two rounds of promises, which a script and the simulator cover.
