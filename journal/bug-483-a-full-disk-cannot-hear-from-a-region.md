# BUG-483: A trim behind a snapshot cannot free a full disk if there is another region

Date: 2027-01-02. Severity: medium. Status: **partly fixed**.

**Kind.** Outages and stalls.

**What happens.** A trim behind a snapshot fails if its client cannot connect to every other region, and a full disk has no room for their backlogs, or another program has taken its reserve.

**How to avoid it.** Run it from a machine that reaches them all. Or check the groups' lag in every region, and make a plain trim.

**How it shows.** A region's disks fill in a split, while another region writes more than they have room for. After the heal, a trim behind a snapshot still fails with `RegionUnheard`. Nothing is lost, but appends are refused until an operator acts. Since [BUG-530](bug-530-a-trim-on-a-full-disk-trusted-a-late-offer.md), that goes for any full region that has a living neighbour, with or without a backlog.

**The cause.** Since [BUG-315](bug-315-a-trim-behind-a-snapshot-passed-groups.md), a trim must know the other regions' groups. They are in the backlog, and the backlog needs the room that the trim would make. Nor can a full region append the record that asks for them.

**The fix, on 2027-01-09.** A trim that did not wait would pass those groups, which is worse ([BUG-480](bug-480-a-trim-on-a-full-disk-passed-a-group.md)). So a trim that has no record now connects to each living region, with the same token, and reads the groups there (`recipes/snapshot/groups.rs`).
Those are reads to the end, so they are as fresh as promise 5 makes them. As in a cluster of one region, it goes only to the earlier floor.

**The second fix, on 2027-01-10.** A full disk [keeps room](740-room-for-control-and-for-the-smallest-region.md) for the floor record. So the trim goes to the newest snapshot, and needs no other connection while the region can still copy. It asks the regions itself only if the record does not come back.

**What is left.** In that case the client must reach those regions, and its cluster file must list them. Nodes do not ask on its behalf.

**The tests.** `a_trim_behind_a_snapshot_frees_a_disk_that_has_no_room_for_another_regions_backlog`, `a_trim_on_a_full_disk_goes_to_the_earlier_floor_beside_another_region` and `a_trim_on_a_full_disk_stops_at_a_group_that_only_another_region_has`.
`open_bug_it_does_so_though_its_client_reaches_only_its_own_region` is expected to fail.
