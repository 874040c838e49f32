# BUG-2141: a stale part of a file passed for a lane's state

2027-01-08. Severity: high (a wrong state, in no release). Status: **fixed**.

**The cause.** The parts of a [file of states](332-states-beside-the-log.md) all have one size, and their checksums covered only their bytes. So a part of an older file, or one in the wrong place, was believed at start-up.

**The fix.** A part's checksum covers its segment's number and salt, and its offset. A damaged file now also counts as damage found, and one that met a full disk is deleted at once.

**The tests** are `a_part_from_another_file_or_place_is_not_taken_for_the_state`, `a_damaged_file_is_counted_as_damage_and_an_unfinished_one_is_not` and `a_file_that_found_the_disk_full_gives_its_room_back`.
