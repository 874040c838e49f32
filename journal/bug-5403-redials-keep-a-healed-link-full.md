# BUG-5403: redials keep a healed link full

2027-01-10. Severity: high. Status: fixed.

**How it showed.** An independent test of links, with real TCP. After a split of 4 s, two regions of nine nodes kept a link of 4 Mbit/s full with about 1,000 handshakes a second, for good. Twenty nodes likewise kept a slow proxy down.

**Cause.** Each link that was down or stalled dialled every 125 ms, with no bound for a node or a region. The handshakes queued, so working connections stalled, and were dialled too.

**Fix.** A node's links to one region take turns from a token bucket. A region's nodes share 50 turns a second, and each has at least three. So that a heal need not wait for every link's turn, a link also dials at *news*: a handshake with that region in either direction,
or a TCP connection after a call that got none. So does a link whose connection was closed, but not one that only stalled. Those dials are 1 s apart, and back off to 8 s while a link takes every one. Links inside a region are as before.

| Option | Why not |
|---|---|
| Back off each link | A heal would wait for the backoff, and the rate would still grow with the number of links. |
| Bound only handshakes, and send SYNs as before | A proxy accepts every call, even in a split. Firewalls count SYNs too. |

| Script | 0.7.0 | Now |
|---|---|---|
| `links/redials_keep_a_healed_link_full.py` | Still full after 60 s | 244 dials a second for 5 s, 72 for the next 5, and then under 10. The lag was over within 10 s. |
| `links/redials_overwhelm_a_slow_proxy.py` | The links stay down | An entry crosses in 0.2 s |

**With other features.** A new link's first dial is free, so growth and new regions wait for nothing. A node that is down takes turns from its region's other links, three at most. Nothing else meets this code.

**Cost.** A heal can take one round trip longer, or two behind a proxy. With three nodes a region, 150 ms apart, the first entry's median was 1.09 and 1.21 s in two runs of five splits, against 1.18 s.
The machine was too busy to tell those apart. In an independent test with nine nodes a region, on as busy a machine, 5 heals of 11 took over 1 s, against 1 of 11. That is one run of each, and needs a quiet machine. BUG-5407 has the rest of that second.

**Tests.** `a_nodes_dials_to_a_region_do_not_grow_with_its_links`, those of `dial_budget.rs`, and the two scripts.
