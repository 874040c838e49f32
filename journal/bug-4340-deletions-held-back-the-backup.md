# BUG-4340: deletions held back the backup

2027-01-10. Severity: medium (slow). Status: fixed.

**How it showed.** With 500 objects in a lane and deletions of 50 ms, a shorter retention left the lane without a new manifest for 22 to 26 s. Each day that was taken off would cost two minutes.

**Cause.** The job that wrote a manifest then deleted what that had trimmed, one object at a time, and a lane has one such job.

**Fix.** Deleting is a job of its own, the *sweep*, on threads of its own. It lists once, and deletes 256 objects in each job. Each job first compares the bucket with the log (O8), and looks for the manifest (O3).
That costs one more listing for each manifest that trims. `DeleteObjects` would be quicker, but some stores lack it, and nothing waits for a sweep now.
A sweep also puts a folder's reserve back, or uploads would take all the room that it had freed.

In the same setting, the longest time without a manifest is now 0.3 s.

**Test.** `slow_deletions_do_not_hold_back_the_backup`. Mutant 4340.
