# BUG-1120: large entries in two lanes at once cost a healthy node its lanes

2027-01-02. Severity: medium. Status: open.

**How it showed.** [An audit](../testing/audit/README.md#results) ran `sennit bench` on four real nodes of 1 MB/s, with four lanes, one reader and no fault. Of 20 appends a second, one in 150 had 1 MB.
In 45 s lanes changed heads 23 times, one delivery waited 32 s, and three appends ended as unknown. No node sent over 0.27 MB/s on average. Nothing was lost.
On a quiet machine, and the final code, it was 19 times and 19 s. In 25 s there were 12 such changes at 1 MB/s, three at 2 MB/s, and one at 5 MB/s.

**The cause.** The nodes' logs show two things. Both are beyond [BUG-370's fix](bug-370-large-entries-and-full-disks-move-lanes.md).

- At 1 MB/s, healthy nodes were set aside because they "held up a lane". We suppose that a node which sends one large record while it receives another is late for longer than that fix allows.
- The balancer takes one large entry for an uneven load, or its sender for a late node, and moves lanes. That is all that happened at 2 and 5 MB/s.

**The test.** `open_bug_large_entries_in_two_lanes_at_once_cost_no_node_all_its_lanes`, in the simulator. In each of its eight seeds a healthy node is in no lane within 2 s. The needless moves have no test.

**What is left.** All of it. No fix has been tried. Use links of 5 MB/s or more for entries of that size.
