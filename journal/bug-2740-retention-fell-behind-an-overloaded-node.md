# BUG-2740: retention fell behind an overloaded node

2027-01-08. Severity: medium. Status: fixed.

**How it showed.** In `full-load`, nine disks grew to 32 GiB where 13 were expected ([461](461-the-figures-of-0.5.md)). With too few cores and 256 MiB retained, they grew to 22 GB in 27 s, and one head trimmed most of its streams only every 11 s.

**The cause.** A store has one background job out at a time, and each waits for a round of the server. A job was one deletion, one index or one stream's trim scan, so their rate fell as rounds grew longer.
Heads ask for scans ten times a second, and the lowest stream always went first. The highest starved, and its records pinned every segment.

**The fix.** One job takes every scan that has been asked for, with up to eight indexes. Another takes up to eight deletions. On too few cores the disks then stayed between 5.2 and 6.7 GB.

**What is left.** A region keeps whatever another has yet to admit, as it promises to. In `full-load` on one machine remote delivery was 2 to 4 s behind the appends, at 4 GB a second. That probably explains why those disks still reached 27 GB in 30 s.
[Its share of the disk](23-room-for-the-others.md) bounds that.

**The test.** `retention_keeps_up_with_a_log_that_grows_by_a_segment_for_each_background_job`.
