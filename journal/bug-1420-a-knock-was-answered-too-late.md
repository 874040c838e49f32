# BUG-1420: a knock was answered too late if `upload_after` was long

2027-01-03. Severity: high (a copy takes the backup). Status: fixed. It was never released.

**How it showed.** By reading, and then in a script. With an `upload_after` of 100 s, a fresh copy of a running region's disks took its bucket, as in [BUG-331](bug-331-a-region-destroyed-a-backup-newer-than-its-disks.md).

**The cause.** A head answers a knock with a manifest, and wrote one at most four times in each `upload_after`. The copy waits only 8 s, of which the head may need 5 to find the knock.

**The fix.** A manifest that ends a knock waits 0.3 s at most.

**The test.** `a_knock_is_answered_in_time_however_long_upload_after_is`, and mutant 1620.

**The cost.** None.

**Review.** An independent review saw mutant 1620 fail that test, and found nothing wrong in the change.
