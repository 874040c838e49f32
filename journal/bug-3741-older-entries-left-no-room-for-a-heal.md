# BUG-3741: older entries left no room for a heal

2027-01-09. Severity: high. Status: **partly fixed**.

**Kind.** Outages and stalls.

**What happens.** After a split, a region's disks can be too full to copy the others' backlogs. That takes a region with under an eighth of the others' free space, one that lost space during the split or just before it, or one whose disks are nearly full of topics that `retain_bytes` cannot free.

**How to avoid it.** Give the regions free space of the same order, and each node twice `retain_bytes` besides what topics keep longer. Otherwise add disk, or trim entries from before the split.

**How it showed.** An independent test of full disks suspected it, and the simulator showed it. A review had noted that regions with no retention can fill up in a split, and then need larger disks.

**The cause.** A region's [share](23-room-for-the-others.md) was of the whole disk, though older entries may take most of that. Without retention there is no share, though a trim too frees only what every region has admitted.

**The fix.** With retention set, a backlog may also take only `1 / (regions + 1)` of the room that older entries leave. Those that `retain_bytes` would drop count as room. With a bucket, all do.

The second limit applies only in a split, or once over a segment is held back. Otherwise a healthy disk would never quite fill, and it is filling that moves lanes away.

**The cost.** A split refuses appends sooner on a disk that is mostly full.

**The second fix, on 2027-01-10.** Regions with no retention have a share too, a restart does not renew it, and it follows the region with least room. See [journal 740](740-room-for-control-and-for-the-smallest-region.md).

**What is left.** A share shrinks to an eighth at most, by choice. And a node does not know which of its newest entries a topic will keep.

A region that loses its room just before a split has had no time to say so. The original test of a region with less room does that, and **still fails**: it is now the expected failure `open_bug_backlogs_fit_in_a_region_that_loses_its_room_just_before_the_split`.
`backlogs_fit_in_a_region_with_less_room_than_the_others` passes only because it waits 3 s before the split.

**Tried and undone.** The second limit at first applied with no retention too. There it counted the backlog only since the node started, or last reached every region, and an independent test filled both regions by restarting them (`a_restart_in_a_split_renews_the_share.py`). It also [refused appends after a repair](bug-3746-a-repair-in-a-split-refused-appends.md), on disks with room.

**The tests.** Those named `backlogs_fit_…`, and `restarts_in_a_split_neither_renew_a_share_nor_forget_a_smaller_region`. Mutants 3741 and 4437 to 4439.
