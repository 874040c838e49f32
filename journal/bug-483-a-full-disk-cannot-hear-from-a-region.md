# BUG-483: A trim behind a snapshot cannot free a disk that has no room for another region's backlog

Date: 2027-01-02. Severity: medium. Status: open.

**How it shows.** A region's disks fill in a split, while another region writes more than they have room for. After the heal, a trim behind a snapshot still fails with `RegionUnheard`. Nothing is lost, but appends are refused until an operator acts.

**The cause.** Since [BUG-315](bug-315-a-trim-behind-a-snapshot-passed-groups.md), a trim must know the other regions' groups. They are in the backlog, and the backlog needs the room that the trim would make.

**Why it is open.** A trim that did not wait would pass those groups, which is worse ([BUG-480](bug-480-a-trim-on-a-full-disk-passed-a-group.md)). A fix needs a way to ask another region for its groups' places, outside the log. That was not tried.

**The way out.** Check the groups' lag in every region, and make [a plain trim](../docs/SNAPSHOTS.md#regions). Or give the disks more room.

**The test.** `open_bug_a_trim_behind_a_snapshot_frees_a_disk_that_has_no_room_for_another_regions_backlog`.
