# BUG-3122: one cut link kept a region down after a power cut

2027-01-09. Severity: high. Status: fixed.

**How it showed.** An independent test of network faults restarted five nodes while the link between the first and the last was cut. No controller formed, and `status` blamed a node that was running.

**Cause.** The node with the lowest id needs a heartbeat and a promise from every node.

**Fix.** Those take the detours of [BUG-3121](bug-3121-one-cut-link-stopped-a-region.md). The rules of C1 are unchanged, and still only one node asks, since a detour only delays a message.
To let another node ask would not have been enough, as a few cuts can leave none that reaches all.

**Test.** `a_region_recovers_from_a_power_cut_though_a_link_to_its_lowest_node_is_cut`, and mutant 3121.
