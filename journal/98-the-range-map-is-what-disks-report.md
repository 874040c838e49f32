# The range map is what the disks report, and only deletion needs agreement

| | |
|---|---|
| Date | 2027-01-01 |
| Status | In use. It ends the learners of [01](01-members-are-runs.md) and the slow moves of [65](65-machines-differ.md). |
| Code | `crates/protocol/src/keep/history` |
| Repeat | `cargo test -p sennit-sim --test history --test history_faults --test overrule --test balance` |

## The problem

In 0.2 a replica had to hold its lane's whole history. So every failover, move and drain copied it, at 43 s for each GiB under a light load,
and the balancer could not leave a slow or full machine. New writes should go to new nodes, and old ones should stay where they are. Something must
then say where they are.

## Options

| Option | For | Against |
|---|---|---|
| In the lane's replicated state, as in BookKeeper's ledger metadata | One agreed answer, which survives a power cut | It says what a node *should* hold. A wiped, old or damaged disk makes it false, so it must be checked against the disks anyway. Each repair is a commit, and nothing can be found while the lane is down. |
| In the controller | It has the heartbeats already | The same, and the map is written to every disk at each change. |
| **Reported by the disks, as in GFS** | It cannot disagree with a disk for long, and a power cut needs no recovery. Wiped, old and damaged disks take one path. | Each node's view is stale by up to a second, so nothing that can lose data may rest on it. |

The first was the plan. We chose the third on paper, once we had listed what the map is *for*. Committed records never change, so any verified copy is
as good as another. A stale map can send a reader to the wrong node, or cause a needless copy, and both cost only time. Only deleting a copy can do harm, and that has
a protocol of its own, which does not use the map.

## The design

**Inventories.** Twice a second, each node tells the others of its region which ranges of each stream it holds, if that has changed. The range map is the
union of these. A member's newest range is *growing*. The newest start of a growing range is the stream's *frontier*. Beyond it the lane's members have
everything, by the commit rule. Before it the map is in charge.

**A new member owes nothing.** It takes the lane's state, and starts at the tip of the local stream. In each remote stream it starts one record before the first that
the region has yet to admit. That record proves to later seeks that nothing unadmitted lies in the gap.

**Verification.** A former member's records may have been lost by its lane, after an overrule or a restore. So it serves and vouches for nothing until it has compared its tip with the
lane's generation history, and it does so again after each new generation.

**Finding a record.** Each range carries the clock and the links of its last record. A node moves a seek past every range that falls short of it. If it lacks the record
there, it names the nodes that have it. Readers and other regions follow that.

**Repair.** Every node works out the same plan from the map, and does its own part, so there is no coordinator to fail. A range that lacks a copy goes to the
node that ranks first for its stream, by room, zone and a rendezvous hash. Streams rank nodes differently, so a lost disk is rebuilt from many nodes to many. While two copies
remain and the third may be on a node that is down, repair waits for `repair_after`. A node that takes a range of a local stream first takes the lane's state, so that it can verify it. It takes
only admitted records of a remote stream, so that it never seems to have a whole epoch that it holds in part. If no node has a range, the lane's members ask the other regions.

**Release.** A node with a surplus copy first stops vouching for it. It then asks the other holders, and deletes the copy only if `replicas` of them vouch for each record within half a second.
Take the last of any set of nodes to begin a release that succeeds. Its vouchers had not begun theirs when they answered, so they are not in the set. So `replicas` copies remain, whatever
the map said and however many nodes release at once.

**Merging.** When a stream has over `max_ranges` ranges, the smallest must go, and one node at a time marks its share of them as *leaving*. Such a range counts as no copy, and is repaired only by nodes that hold a record next to it.
Such a node always exists, since the neighbouring records have a full set of copies without the leaver. Each merge removes a range and adds none. A range stays if no neighbour has room, or if
each would put its records in fewer zones.

**Retention** still commits one trim in the lane's log. The head asks holders for the sizes and the indexes of the ranges that it lacks, and they learn of a trim from the map.

## Invariants

H1 to H4 were first stated here, and are now in [PROTOCOL.md](../docs/PROTOCOL.md#history).

## What an independent review found in the first draft

The draft passed 800 simulator seeds. A reviewer then reproduced seven faults in 25 minutes. Each is a test in `testing/sim/tests/sim/history_faults.rs`.

| Fault | Wrong guess | Fix |
|---|---|---|
| A former member served remote records that their origin had since lost and rewritten | "Committed records never change." That is false for a copy that was not yet admitted. | That end of its copy is *suspect* if the members have another incarnation of the origin. It is never served, and is released once others hold those indexes. |
| Another region repaired from a disk that had diverged | The puller verifies each record. It can do so only for its own region's. | The source must be verified. |
| After 256 generations a diverged disk passed verification | An unknown generation could be trusted. | The lineage also keeps 256 *forks*, the only openings that can lose committed records. |
| A tail that old blocked repair, and a drain, for ever | A doubt is always resolved soon. | Such a tail is suspect too. |
| A state taken for repair let a lane go on after all its members were wiped | Any log of the active generation was a member's. | Recovery needs one of that generation's own disks. |
| A drain seemed over if the node missed one report | Nothing short meant nothing needed. | Count the ranges that would be short without draining nodes. |
| Repair waited on a full node | Zones mattered most. | Room comes first. |

The simulator then found two more. `status` was healthy for a moment after an outsider's disk was wiped, since only that node knew and it had no map yet; two
disks were then replaced in a row, and records were lost. And two members that each lacked a remote stream were sent to each other for it.

## What stronger checks found

The first checks of the range map were weaker than those that they replaced, and few seeds moved a lane off its first nodes. Now one seed in four
[roams](../docs/SIMULATOR.md#what-a-seed-does), H2 is judged against the disks at each release, and `is_drained` ten times a second. No record was lost, in the simulator or in the
model of the release protocol. But 15 of the first 200 seeds never finished tidying up.

| Fault | Wrong guess | Fix |
|---|---|---|
| A surplus was never released, and a merge that waited for it never ended | The holders of a range's first record hold all of it. But a node releases whole extents, and others' ranges end anywhere. | A voucher names the parts that it has, and each record needs `replicas` vouchers. |
| A range stayed *leaving* for ever, which stopped the stream's merges | Some neighbour can always take it. None may, if it is the only copy in its zone. | Only a range that can be merged is chosen, and a merge that cannot go on is given up. |
| A drain counted a dead node as a copy of records that were written after it left the lane | A growing range will get all later records. It is still called that for up to 1.6 s. | For a drain, it counts beyond its end only while its node is a member. |
| 500 quick failovers left 442 ranges | One merge at a time is enough. Each takes over a second. | A node gives up all of its share at once. |
| H3 was false (seed 1589, as it then was) | Only admitted records are released. A suspect end need not be. | None. H2 has put those records on `replicas` other nodes, so the invariant now says so. |

With 10,000 failovers in bursts of 100, the map of one lane and the epoch lane stays at or below 300 ranges, and returns to 96 between bursts. The lane's state
stays below 5 KB, and start-up reads 535 KB, which is two segments.

## Not done

- Ranges are merged only while all of a lane's members are serving, so the map grows for as long as it fails over several times a second.
- A drain does not end while another node is down, until that returns or `repair_after` has passed, since its ranges count as short too.
- No test fails if a node takes an unadmitted record beyond a gap for repair, or a member takes a state for repair. Those halves of H3 and H4 rest on the argument.
- A voucher does not read its copy back. That would triple the reading of every merge, against a loss that needs three unnoticed faults in one record.
- A node that *rejoins* a lane with a copy of a lost history is noticed in most cases, and not in all: see [101](101-fresh-seeds-for-0.3.md#two-histories-on-one-node).
