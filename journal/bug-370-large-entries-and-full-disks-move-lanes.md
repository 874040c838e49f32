# BUG-370: large entries and nearly full disks moved lanes needlessly

2027-01-02. Severity: high. Status: fixed.

What this page lists as left was fixed on 2027-01-08, by [a new rule](281-one-rule-ejects-a-slow-node.md). Its tests are `a_busy_head_whose_link_was_late_before_its_load_came_is_found` and `a_head_whose_clients_fill_its_link_keeps_its_lanes`.

These are three bugs, all seen in the simulator. [Entry 186](186-a-node-that-is-receiving-is-not-silent.md) has the background.

## A large entry cost a healthy head its lanes

**How it showed.** With four nodes of 1 MB/s, one entry of 1 MiB moved lanes in 6 of 30 seeds with one lane, and in all 30 with four or sixteen.

**The cause.** A head that sends a large record on sixteen connections fills its own link, and everything else that it sends waits for up to half a second. Only the record's followers saw parts arrive. So the controller took the head for
silent, and other lanes' heads complained of its acks. And between two parts, which can be 0.3 s apart, a link did not count as busy, so followers were taken for slow.

**The fix.** A head that sends a record larger than any that has lately been quick says so at once, in a heartbeat. The controller then gives it two failure timeouts, and ignores other heads' complaints of it for 2 s, unless its disk is slow.
It gives its own followers two as well, while some transfer is slow. A link is busy for as long as another node's slow message is arriving.

**The tests.** `a_large_entry_costs_no_lane_on_links_of_1_or_2_mb_a_second` and `nor_does_it_with_many_lanes_or_on_a_link_that_has_widened`. The test of one lane at 1 MB/s now runs 24 seeds, where it ran the one that passed (BUG-307).
`a_head_that_falls_silent_as_it_sends_a_large_entry_is_replaced_within_a_second` bounds the cost. Mutant 570.

**The cost.** A node that falls silent while it sends such a record is replaced after 0.8 s, not 0.4. One whose connections close is still replaced at once. Heartbeats have a new field at version 5.

## The busiest node kept its lanes though its link was late

**The cause.** A node with far more work than the others was always taken to be overloaded, however little that was.

**The fix.** A node that becomes very late is slow if it has no more work than it did on time in the second before. Work that it did while its appends queued proves nothing, and does not count.

**The test.** `nor_do_those_of_a_faster_client`. Mutant 1300.

**The cost.** A node that is at its limit with no appends waiting for room, and then gets more clients, may be set aside once.

## Lanes moved for ever on nearly full disks

**The cause.** Each lane's merge of old ranges saw room on a node, and together they filled it. It lost its lanes, its ranges were merged away, and the balancer gave it lanes again.

**The fix.** A node copies for only as many merges at once as fit together, and allows each half as much again for padding and compaction. Copies that a range is short of are made as before.
We first gave each merge one lane's share of the room. That refused merges which would have fitted, and three of 130 seeds with small disks said so.

**The test.** `an_idle_region_with_nearly_full_disks_stops_moving_lanes`. Mutant 1301.

**The cost.** On nearly full disks a stream can keep more than `max_ranges` ranges.

## A full node that restarts stays out of its lanes

The review also noted that its lanes then have two replicas. We left that as it is. A lane with a full member refuses every append, and a new member is given no old records. So to take the node back would add a copy of no entry,
and would stop a lane that works. `min_replicas = 3` chooses that instead. `sennit status` calls the region unhealthy meanwhile, unless it is given `--excuse-full-disks`, and the node is taken back once it has room.
`a_rolling_restart_gets_past_a_full_node_that_no_lane_takes_back` checks both.

## What is left

- The controller's part of the first fix needs a finalized upgrade, since version 4 has no field for it (`open_bug_a_large_entry_costs_no_lane_before_…`). We tried no link under 1 MB/s.
- A busy node whose link was late before its load came cannot be told from an overloaded one. It is found when it has no more work than the others (`open_bug_a_busy_head_whose_link_was_late_…`).
- A healthy head can lose its lanes if clients keep its link full, as four entries of 1 MiB at a time do at 20 MB/s (`open_bug_a_head_whose_clients_fill_its_link_…`). That was not traced.
- A slow client's large entries leave few samples. With one at 0.5 MB/s on each connection, a late head was replaced after 1.2 s.

## Review

An independent review found that the excuse for a large record had no limit, which was [BUG-1182](bug-1182-large-entries-excused-a-follower-for-ever.md). It also ran 26 kinds of steady or rising load on one lane, in the simulator.
Six cost the head its lanes, but just as often without the rule for the busiest node. The margin for merges passed 152 new seeds with small disks.
