# BUG-2750: a full disk was compacted only until it left its reserve

2027-01-08. Severity: medium (outage). Status: fixed.

**How it showed.** Seed 85048043 replaced every disk of a region of five nodes with five replicas. One rebuilt disk filled, and the lanes stayed a replica short for good, though the other disks held the same history with room to spare.

**The cause.** Compaction takes gains of under a fifth only while the disk is inside its reserve. So it stopped with 21 KB to spare. A full node must regain more than that before it takes lanes, and that demand halves every 10 s.
So every 20 s the node fetched its lanes' states, which filled it again. It then freed only those states.

**The fix.** Compaction takes small gains until the node has regained the room that it needs. Turned on in that seed once the node was stuck, it left 57 KB, and the seed passed.

**The test.** `a_full_disk_is_compacted_until_its_node_can_take_lanes`, which regains 2 MiB where it had 126 KiB. Mutant 2750.
