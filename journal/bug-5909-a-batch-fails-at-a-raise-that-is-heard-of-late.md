# BUG-5909: a batch fails at a raise that its client hears of late

2027-01-10. Severity: low. Status: **fixed**.

**How it showed.** An independent test of growth once got `Resized` from `append_batch`, and left no script. This cause is from reading, and may not be the one that it met.

**Cause.** A refused batch was cut again at the next fence after its last cut. A client hears of splits in its routes, and of a raise only by a lookup. If it heard of a later split first, no fence was left to try.

**Fix.** If the client now places the same epoch otherwise, it cuts for that epoch again. That is also the cut that a repeat by any other client begins with. The lanes had passed the raise, so they took nothing by the outdated cut.

**Test.** `a_batch_is_cut_again_for_a_raise_that_its_client_hears_of_late` in the processes' tests.
