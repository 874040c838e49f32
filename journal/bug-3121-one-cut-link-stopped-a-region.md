# BUG-3121: one cut link between two heads stopped readers and remote entries

2027-01-09. Severity: high. Status: **fixed**.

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

## Clients, gateways and drains

**How it showed.** An independent test of that fix found that HTTP and Kafka on the two ends failed for each other's lanes, and that no drain ended. Any client that was cut from one head likewise appended nothing to its lanes.

**Cause.** Gateways are ordinary clients, and a client only dialled. Inventories took no detour, so each end counted no copy on the other.

**Fix.** Every message but a probe now takes the detour, and a node reports its cut links itself. A client that has failed for 0.5 s to reach a node with lanes asks two others for a tunnel (`client/src/detour.rs`), and tries the direct link every 2 s meanwhile.
TLS and the token's check are from end to end. A relay that greeted the node itself would have lent the client its own certificate, and one in the protocol would have served only gateways.

**Cost.** A client still takes 2.5 to 5 s to give up a silent connection. A tunnel counts twice toward its node's `max_clients`, and all of a node's tunnels share the thread that accepts connections.

**Tests.** `a_client_that_is_cut_from_a_head_appends_by_a_detour_until_the_heal` and `a_drain_ends_though_the_node_is_cut_from_another`.
One seed in sixteen now times promises 7, 8 and 9 under lasting cuts (`sim/src/cuts.rs`), and `cuts/every_link_in_turn.py` does so on real processes.
`a_detour_outlives_any_relay_and_ends_at_the_heal` had passed with relaying off, because a failover left one end without heads. It now checks that the ends hear each other.
