# BUG-370: large entries and nearly full disks move lanes needlessly

2027-01-02. Severity: high. Status: **open**. No fix has been tried.

**How it showed.** On links of 2 MB/s or less, one entry of 1 MiB can cost a healthy head its lanes. A head whose link is late keeps its lanes if it is the busiest node. The balancer can move lanes for ever on nearly full disks.

**Cause.** [Entry 186](186-a-node-that-is-receiving-is-not-silent.md#what-is-left) has the first two. In the third, the balancer gives a lane back to a node that the merge of its history will fill.

**Test.** `open_bug_a_large_entry_costs_no_lane_on_links_of_1_or_2_mb_a_second`, `open_bug_nor_do_those_of_a_faster_client` and `open_bug_an_idle_region_with_nearly_full_disks_stops_moving_lanes`.
