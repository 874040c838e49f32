# BUG-3411: the zeros that a quiet log writes made its disk seem slow

2027-01-09. Severity: low. Status: fixed.

**How it showed.** `overload_ejects_no_node` failed with disks of 4 MB/s. Just after the overload, a node was set aside whose latest sync took 67 ms, though it reported writing only 70 KB/s.

**The cause.** After 16 small batches, a log writes zeros ahead of itself: here 256 KiB, or 66 ms of the disk's time. That write counted as a sync, but its zeros did not count as work. The overload was still in the floor of the node's syncs, so only a quick latest sync could have cleared it.

**The fix.** A write that is mostly zeros is no sample of the time that syncs take. The write after it is one. A write that hangs is noticed as before, whatever it holds.

**The cost.** A slow disk in a quiet region may be found one sync later.

**Not covered.** With `SENNIT_SIM_SALT=2`, a node was set aside during the overload itself. Its syncs took 98 ms at 3.4 MB/s, while two others took 29 ms at 4 MB/s. Larger batches are the suspect. That was not traced.

**The test.** `overload_ejects_no_node`. It reaches this only by its schedule, so there is no mutant.
