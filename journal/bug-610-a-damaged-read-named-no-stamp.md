# A reader of lost records was sometimes not told where to go on

2027-01-02. Severity: low. Status: fixed.

**How it showed.** After `accept-loss`, 3 of 12 identical reads failed as damaged with no stamp, though intact entries followed.

**The cause.** A reader asks one of its lanes for admissions as well as for entries. If that answer came first, it gave up without searching for a stamp.

**The fix.** It searches in either case. There is no cost.

A search for a start by time failed at any lost record that it met, even one from long before that time, and named no stamp. It now asks for the time of the next intact record, and goes on if that is early enough.
Otherwise it fails as a reader does, with a stamp. The search for that stamp now passes further losses too.

**The tests.** `every_reader_of_an_accepted_loss_is_told_where_to_go_on`, `a_search_for_a_start_that_meets_an_accepted_loss_says_where_to_go_on` and `a_read_from_a_time_fails_only_for_a_loss_after_that_time_and_can_go_on_past_two`, and planted bug 810.

**Review.** An independent review, by reading, found no search that fails to end: each answer about a loss must name a later record than the last.
