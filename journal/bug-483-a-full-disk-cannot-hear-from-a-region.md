# BUG-483: A trim behind a snapshot cannot free a full disk if there is another region

Date: 2027-01-02. Severity: medium. Status: open.

**Kind.** Outages and stalls.

**What happens.** A trim behind a snapshot fails on a full disk, if the cluster has other regions.

**How to avoid it.** Check the groups' lag in every region, and make a plain trim.

**How it shows.** A region's disks fill in a split, while another region writes more than they have room for. After the heal, a trim behind a snapshot still fails with `RegionUnheard`. Nothing is lost, but appends are refused until an operator acts. Since [BUG-530](bug-530-a-trim-on-a-full-disk-trusted-a-late-offer.md), that goes for any full region that has a living neighbour, with or without a backlog.

**The cause.** Since [BUG-315](bug-315-a-trim-behind-a-snapshot-passed-groups.md), a trim must know the other regions' groups. They are in the backlog, and the backlog needs the room that the trim would make. Nor can a full region append the record that asks for them.

**Why it is open.** A trim that did not wait would pass those groups, which is worse ([BUG-480](bug-480-a-trim-on-a-full-disk-passed-a-group.md)). A fix needs a way to ask another region for its groups' places, outside the log. That was not built. An independent review looked for a round trip in the present messages, and found none: a region admits no epoch without entries, and neither an offer nor a pong says which question it answers.

**The way out.** Check the groups' lag in every region, and make [a plain trim](../docs/SNAPSHOTS.md#regions). Or give the disks more room.

**The test.** `open_bug_a_trim_behind_a_snapshot_frees_a_disk_that_has_no_room_for_another_regions_backlog`, and `open_bug_a_trim_on_a_full_disk_goes_to_the_earlier_floor_beside_another_region`.
