# BUG-2760: a poll that was four seconds behind grew dearer, and stayed behind

2027-01-08. Severity: medium. Status: fixed.

**How it showed.** On a host that was short of two cores, `paused-polls` did not recover from its pause: a poll's p99 was still 13 s. Half of that scene on four cores did the same.

**Cause.** A read fetched all its admissions in one page only if it covered at most 1,024 epochs, which is 4 s. Beyond that it leapt to each remote entry's admission, with a request of its own.
Each leap soon needed the disk, and went to the back of a queue of thousands. So a poll that had taken over 4 s made the next one do the same.

**Fix.** A reader asks for a full page whenever the remote entries that it holds would take more leaps than that is worth. A node keeps over a minute of admissions in memory. See [510](510-what-a-poll-costs.md).

**Test.** `a_poll_of_a_quiet_shard_that_has_waited_takes_few_reads`, and mutant 2760.
