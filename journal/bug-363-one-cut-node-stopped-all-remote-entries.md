# BUG-363: one node that could not reach the other regions stopped every remote entry into its own

2027-01-02. Severity: high (outage). Status: fixed for lanes with more than one replica.

**How it showed.** With one node's links to the other regions cut, as by a wrong firewall rule, its region got no remote entry for as long as the cut lasted. `status` did not name the node.
Seeds had such cuts, but the simulator excused a pair of regions if any link between them was cut.

**Cause.** Only a lane's gateway pulled from other regions, and nothing replaced it. An epoch is admitted only once every lane has it.

**Fix.** A gateway whose source fails it now probes the lane's other members as well as the other regions. A member that is asked in this way probes the other regions itself.
If one offers more, and the gateway is still asking a quarter of a second later, that member stands in: it pulls the stream, and the gateway pulls from it. It stops when the gateway
has gone back to the origin (`shipping/stand_in.rs`). No message changed, so this works before an upgrade is finalized. `status` warns of each node that cannot reach a region which its peers can.

The change of timing made `a_relay_is_left_as_soon_as_the_origin_answers` fail, for an older reason. A gateway went back to its usual source only if that answered with more than it had, which never
happens while it pulls from the same lane's head. It now goes back once that source has kept up with what it had when it asked.

Seed 50551168 leaves only two whole links between two regions, and finding them took too long. A node now pings four of a silent region's nodes at once.

We did not have the controller move the lane, since a region of three nodes has nowhere to move it to, and since a cut can be of one link and not of a whole node.

**Tests.** `testing/sim/tests/cut_nodes.rs`, and mutant 563. Seeds now hold two regions to promise 8 whenever each lane has a whole link between a replica in one and a replica in the other.

**Cost.** In a split, each gateway also probes its peers, and they each other, about seven times a second, and there are up to four times as many pings. While a member stands in, entries pause briefly every 10 s, when the gateway tries the origin again.

**What is left.** Only a lane's members pull for it. If none of them can reach a replica of that lane in any region that has the records, entries wait, though another node has a link.
With `replicas = 1` one cut node is enough for that (`open_bug_entries_flow_though_a_lanes_only_replica_cannot_reach_the_other_region`).

**Review.** An independent review reran the case on real processes, where it no longer shows, and compared the simulator's new excuse with the old: it excuses a subset of the same cuts.
