# BUG-3121: one cut link between two heads stopped readers and remote entries

2027-01-09. Severity: high. Status: **partly fixed**.

**Kind.** Outages and stalls.

**What happens.** While a link inside a region is cut, HTTP and Kafka on its two ends fail for each other's lanes, and no drain ends.

**How to avoid it.** Stop one of the two nodes.

**How it showed.** An independent test of network faults cut one link inside a region, between nodes that shared no lane. For as long as that lasted, a dead client's atomic append blocked its shard's readers, and a tenth of atomic appends timed out.
If one end headed the epoch lane, no entry crossed between regions.

**Cause.** Any two heads must talk, but the controller heard only of a head's own followers. It saw two healthy nodes.

**Fix.** Each node watches its links, and asks a silent neighbour to send through a third node (`context/detours.rs`). That lies below every role, in `NodeContext::send`. The driver's report of a refused connection no longer marks a node as down while a detour brings its messages.

| Not chosen | Why |
|---|---|
| Keep one end without heads | It needs a controller, and so leaves [BUG-3122](bug-3122-one-cut-link-prevented-a-new-controller.md). Each flap of the link would move lanes. |
| Probe every link | Inventories already cross each one twice a second. |

**Cost.** A healthy region sends nothing more. While a node is silent, each other node sends ten small messages a second for it. A cut still holds up its two heads for about 0.75 s. Nothing stored changes.

**Tests.** `cut_links.rs`, which cuts every link of three and five nodes in each direction, and mutant 3121.

**What is left.** An independent test of the fix found that gateways are ordinary clients, which take no detour. Nor do inventories, so each end counts no copy on the other. Both have scripts in `testing/reproductions`.
