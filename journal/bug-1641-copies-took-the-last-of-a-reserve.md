# BUG-1641: one batch of copies took the last of a small disk's reserve

2027-01-08. Severity: medium (outage). Status: **fixed**.

**How it showed.** Four scripts in which retention frees a full region failed under one salt, and one of them under three salts of four. The lane stayed unavailable, or the new settings got no answer.

**The cause.** Copying stops when half of the reserve is gone. But a node looked only before each batch, which can have 2 MiB. With a reserve of 256 KiB, disks were left with 8 to 12 KB, which was too little to log a trim.

**The fix.** It looks again before it stores each feed's next records. Those can still pass the mark by their own size, so a reserve must be well over twice the largest message.

**The test.** `copies_leave_retention_the_room_to_free_a_disk`.
