# A reader of lost records was sometimes not told where to go on

2027-01-02. Severity: low. Status: **fixed**, but for a read from a time.

**How it showed.** After `accept-loss`, 3 of 12 identical reads failed as damaged with no stamp, though intact entries followed.

**The cause.** A reader asks one of its lanes for admissions as well as for entries. If that answer came first, it gave up without searching for a stamp.

**The fix.** It searches in either case. There is no cost.

**The test.** `every_reader_of_an_accepted_loss_is_told_where_to_go_on`, which failed before the fix.

**What is left.** A search for a start by time that meets the loss still names no stamp (`open_bug_a_search_for_a_start_that_meets_an_accepted_loss_says_where_to_go_on`).
Nor does a reader that meets a second loss while it searches, which has no test.
