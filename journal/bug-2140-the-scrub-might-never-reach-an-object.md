# BUG-2140: the bucket's scrub might never reach an object

2027-01-08. Severity: high (a loss goes unnoticed). Status: **fixed**.

**The cause.** In S3 the scrub was slower than a light load's uploads. Its round ended only at the newest object, and each new head began at a random one.

**The fix** is in [340](340-a-scrub-that-ends.md). **The tests** are `the_scrub_outruns_the_uploads`, `the_scrub_reads_every_object_however_often_the_head_changes` and `a_round_takes_under_a_week_and_is_not_hurried`.

**A follow-up.** The fix logged each step of each round, so an idle lane never stopped writing, and seeds 819 and 1127 failed. A head now logs nothing while its rounds take under an hour.
