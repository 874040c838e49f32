# The balancer keeps still when a move would cost more than it gains

2027-01-08. Status: in use. Code: `crates/protocol/src/control/placement/balance.rs`. Repeat with `cargo test --workspace --test sim balance::`.

## While a region is behind

After a kill at the peak, a region of 27 servers fell 20 s behind while the balancer moved about 30 lanes ([470](470-the-full-load-on-separate-machines.md)). A feed with a backlog gets no overlap, so each move starts it afresh.

| Option | Verdict |
|---|---|
| Move nothing while behind | Three nodes that do the work of four may be behind for that very reason, and would never get help. |
| The same, for a minute at most | It only delays either fault. |
| **While behind, move only off a node with 1.25 times the mean** | Chosen. A fourth node gets some lanes at once, and a ninth or a 27th waits. |

A node is behind if it has 32 MiB to receive, or if it leads a lane with entries a second old that a region within reach has yet to admit. So a split holds up no move.
In `a_new_node_gets_its_lanes_once_its_region_is_no_longer_behind`, no lane moves until the backlog has gone. It has not run on separate machines.

## Under a light load

At 50,000 appends a second on 24 nodes, the balancer changed six heads in the first seconds, for nodes that each moved a few MB a second. Every client of such a lane must turn to the new head.
A head now changes only to even out the count of heads, or to relieve a node that moves 8 MB a second or has a queue. Followers move as before.
The first threshold was 12.5 MB a second, at which `a_hot_lane_stays_where_it_is_and_others_make_room` saw no move.
A full link counted as a queue at first. Heads then changed in the middle of large records, and `pairs_of_large_entries_in_any_lanes_cost_no_node_all_its_lanes` failed.
`many-nodes` has since had no change of head.

## A kill at the peak

These are single runs of `kill-at-peak` on 32 cores, on c5bccec7 with a switch for each row. Servers and generator took 26 cores, and no run had a violation.

| The balancer | Longest wait, s | Changes of head |
|---|--:|--:|
| Without these two rules | 0.38, 1.53 | 8, 10 |
| With them | 0.25, 0.64, 1.11 | 10, 10, 10 |
| With them, and a second between moves | 0.31 | 8 |
| Off | 0.89 | 5 |

**The rules gain nothing that this scene can show,** and its target of 0.3 s was met once in seven runs. Five changes of head are the kill's own, and the rest give the node its share back.
In six runs, the worst second came within three of the kill, before any move for balance. Append p99 was 24 to 62 ms even before the kill, so the three survivors probably lack the CPU to catch up.
