# A loss that could be repaired stayed accepted for five minutes

2027-01-02. Severity: medium. Status: fixed. It was never released.

**How it showed.** In seed 1403 a region accepted a loss, and another then got the records from one of its nodes. The seeds were given 400 s to wait for the repair, and the system was not mended.

**The cause.** A head asked every node for lost records but itself, though its cache might have them. And a new head did not look for accepted records until their next turn, which comes every five minutes, while `status` showed no lag.

**The fix.** A head reads lost records for itself before it calls them unrepairable. A new head seeks accepted records at once. While another region may have some, the bucket shows a lag of 1 ms. The seeds' wait is gone.

**The tests.** `a_head_repairs_a_loss_from_its_own_cache` and `a_new_head_takes_an_accepted_copy_before_it_says_that_nothing_waits`, with mutants 1242 and 1252. Seed 1403 had stopped showing the bug, so that cause is from the old account and from reading.

**The cost.** One more read of the bucket for each loss. After a change of head, the other regions are asked for 20 s.
