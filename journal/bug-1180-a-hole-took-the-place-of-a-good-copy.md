# BUG-1180: a hole took the place of a good copy, which was then deleted

2027-01-02. Severity: high (lost data). Status: fixed. It was in no release.

**How it showed.** In a review of [BUG-366](bug-366-a-small-full-disk-never-resumes.md), a store restarted while a large segment was half compacted, and could not read its packs for a moment. The records that had
moved into them were then gone. So were records in a newer segment, if a full disk had no room for that one's index. Peers repair this, so it loses entries on the last replica.

**The cause.** A file's index still lists the records that a hole has taken. Start-up lets later files take their place, but a file that was added late, or from a scan, only filled gaps. So the hole won, and the good copy was deleted as unused.
From reading, a new pack had the opposite fault: it won over a copy in a later segment, which could then be punched, and would win at the next start.

**The fix.** There is one rule, whenever a file is added: the copy in the file that start-up would load later wins.

**The tests.** `a_pack_that_is_read_late_takes_the_place_of_a_hole` and `a_segment_with_no_room_for_its_index_takes_the_place_of_a_hole` failed before the fix. Mutant 1380.
`holes_at_random_lose_nothing` mixes holes with read errors, lost indexes, releases, copies and power cuts.

**The cost.** None. While such a pack cannot be read, the node claims its records, and finds that they are missing when it reads them.

**Review.** An independent review restarted a real node that had holes 15 times, on ext4 and tmpfs, while reads of its packs failed. Reads failed meanwhile, and every entry was there afterwards.
