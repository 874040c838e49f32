# BUG-3760: a region's first map opened a lane on empty disks

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** Under `SENNIT_SIM_SALT=1311`, `a_map_from_before_the_first_record_does_not_found_the_region_again` failed. Three disks were empty, and the fourth was a copy from the region's first moments.
The region acknowledged an append on a new, empty log of a lane that had entries on the missing disks.

**Cause.** The copy had one lane's opening record, so it counted as a founded region's. Its map knew of no generation that had committed anything.
A head needs one of the lane's own disks from the last such generation, and with none it needed no disk at all.

**Fix.** It then needs one from the lane's first replica set. A disk is known by the boot ids that it has served.

The old script reached this by luck: it meant to copy a disk that had no record. It now keeps records from that node.

**Cost.** A lane waits to be overruled if its whole first replica set is wiped, or restarts 16 times, before it has any record.
A lane of which the old copy was a member still opens from it, as from any old copy beside empty disks.

**Test.** `a_map_from_before_a_lanes_first_commit_does_not_open_it_on_empty_disks`, with mutant 3760.
