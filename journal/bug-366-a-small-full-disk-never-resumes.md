# BUG-366: A small disk that had filled never resumed after a trim

Date: 2027-01-02. Severity: high. Status: fixed, but for what is left, below.

**Kind.** Outages and stalls.

**What happens.** A disk under about 5 GiB that 0.3.0 filled can stay full after a trim, if it has too little free to move one record, or if its filesystem cannot punch holes. Ext4, XFS and Btrfs can.

**How to avoid it.** Add space once.

**How it showed.** On a full disk of 1 GiB, trimming half of the data freed nothing. Two such regions that had filled in a split waited for each other, even once they had a retention.

**The cause.** Segments were of 256 MiB whatever the disk's size. Compaction writes a pack before it deletes its source, and the reserve of a disk under about 5 GiB had no room for that.

**The fix.** A segment is at most a quarter of the reserve, or of the space beyond a quota if that is more. The default is unchanged from 20 GiB up.

**The test.** `a_small_disk_that_has_filled_frees_what_is_released`, which failed before the fix. Mutant 566.

**The cost.** A small disk has about 80 segments, and so writes checkpoints more often.

**Review.** An independent review reran both cases, which held. It added a test of a disk that 0.3.0 had already filled, which stayed full.

## A disk that is already full of large files

A file was freed only whole, and such a disk has no room for a copy of what is still wanted of one.

**The fix.** A segment or pack of over twice the usual size, whose copy does not fit, is compacted from its end. Its last live records go into a pack that does fit, a hole is punched where they were, and so on. Each step frees at least about what it wrote.
The file keeps its index, and start-up already lets a later pack take the place of earlier copies. A hole is punched only when the whole log is durable, so no power cut brings back a need for what it took.

**The tests.** `a_small_disk_that_is_full_of_large_segments_frees_what_is_released`, which failed before. `shortening_large_files_loses_nothing_whenever_the_power_is_cut` cuts the power at every change to the disk, with segments and with packs. Mutant 1302.
Three real nodes of 0.3.0 filled disks of 1 GiB, and were upgraded. A trim of half of the data then freed over 570 MiB on each in 40 s, and the other half read back the same, also after a kill.

**The cost.** No format changes. Until such a file is gone, `max_bytes` counts its whole length.

**What is left.** The filesystem must be able to punch holes, as ext4, XFS, Btrfs and tmpfs can. On another, the node logs that it needs more space. It also needs more if it has less free than twice one record, or one extent of a pack (8 MiB at most).
`open_bug_a_full_disk_that_cannot_punch_holes_frees_what_is_released` shows the first, and `open_bug_a_full_disk_with_no_room_to_move_one_record_frees_what_is_released` the second.

**Review of the holes.** An independent review broke this in three ways, now fixed: [BUG-1180](bug-1180-a-hole-took-the-place-of-a-good-copy.md), [1183](bug-1183-a-hole-took-the-proof-of-a-commit.md) and [1184](bug-1184-a-read-took-a-new-hole-for-a-missing-record.md).
It then ran 8,000 seeds of `holes_at_random_lose_nothing`, and 140 of the simulator with every file made to be compacted this way, which punched 14,000 holes. Nothing was lost.
It also repeated the run on real nodes three times, and a trim freed the space each time. But it looked for holes as that happened, and saw none. So that run probably does not need them, and no test shortens a file on a real filesystem.

**On real filesystems.** Another independent review, on 2027-01-03, had 0.3.0 fill disks of 200 MiB to 1 GiB, on tmpfs and on ext4. Eleven runs had one node, so that no peer could repair a loss, and one had three.
It upgraded them, trimmed a third of the data, and in most runs kept them nearly full with another file. It then stopped the nodes 112 times, mostly just before or after a call to punch a hole, by `kill -9` or, 50 times, by also shutting ext4 down without a flush.
In seven runs 0.3.0 was started after each stop, on files with holes, and in two of those the indexes were often removed first. Two other runs failed reads of packs.
Every acknowledged entry that was not trimmed read back with its stamp, under both programs, and every disk took appends again. XFS and Btrfs were not tried. 0.3.0 was not given read errors, and has the fault of BUG-1180.
