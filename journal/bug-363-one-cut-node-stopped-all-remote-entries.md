# BUG-363: one node that could not reach the other regions stopped every remote entry into its own

2027-01-02. Severity: high (outage). Status: fixed.

**How it showed.** With one node's links to the other regions cut, as by a wrong firewall rule, its region got no remote entry for as long as the cut lasted. `status` did not name the node.
Seeds had such cuts, but the simulator excused a pair of regions if any link between them was cut.

**Cause.** Only a lane's gateway pulled from other regions, and nothing replaced it. An epoch is admitted only once every lane has it.

**Fix.** A gateway whose source fails it now probes the lane's other members as well as the other regions. A member that is asked in this way probes the other regions itself.
If one offers more, and the gateway is still asking a quarter of a second later, that member stands in: it pulls the stream, and the gateway pulls from it. It stops when the gateway
has gone back to the origin (`shipping/stand_in.rs`). No message changed, so this works before an upgrade is finalized. `status` warns of each node that cannot reach a region which its peers can.

The change of timing made `a_relay_is_left_as_soon_as_the_origin_answers` fail, for an older reason. A gateway went back to its usual source only if that answered with more than it had, which never
happens while it pulls from the same lane's head. It now goes back once that source has kept up with what it had when it asked.

Seed 50551168 leaves only two whole links between two regions, and finding them took too long. A node now pings four of a silent region's nodes at once.

Moving the lane would not do instead, since a region of three nodes has nowhere to move it to, and since a cut can be of one link and not of a whole node. But standing in needs one member that has a link.
So if none of a lane's members has reached a region for a second, while another node reaches every region, the controller takes lanes from them until they reach it again (`controller/reach.rs`).
The new member copies the backlog that only they hold, and ships it. That was added later, for `replicas = 1`, where one cut node was still enough.

**Tests.** `testing/sim/tests/sim/cut_nodes.rs`, and mutants 563. Seeds now hold two regions to promise 8 whenever each lane has a whole link between a replica in one and a replica in the other.

**Cost.** In a split, each gateway also probes its peers, and they each other, about seven times a second, and there are up to four times as many pings. While a member stands in, entries pause briefly every 10 s, when the gateway tries the origin again.
Version 5 adds the regions that a node reaches to its heartbeat, and the nodes that are cut off to the map.

**What was left.** Lanes move only once an upgrade is finalized. Entries still wait if a lane's members reach some of the other region's nodes, but none of that lane's replicas there
(`entries_flow_though_the_link_between_a_lanes_only_replicas_is_cut`).

**Review.** An independent review reran the case on real processes, where it no longer shows, and compared the simulator's new excuse with the old: it excuses a subset of the same cuts.

**A second review.** An independent review split and healed regions one node at a time (`an_ordinary_split_and_heal_moves_no_lane`). No lane moved with three nodes, or with six that were 0.2 s apart.
With six that were 1.5 s apart, lanes changed members 28 times. None was ever short of one, and appends were no slower.

**The rest, 2027-01-08.** A node that cannot reach its source now pulls through a neighbour, so stand-ins and moving lanes are gone ([292](292-one-table-of-paths.md)).
