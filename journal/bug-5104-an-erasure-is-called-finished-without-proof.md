# BUG-5104: an erasure is called finished without proof

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of erasure had `erase --wait` succeed twice without cause. Once its cluster file was from before a region was added. Once the order was given in a region that was then lost and retired.

**Cause.** The command took the lack of any wait for proof. `status` listed waits only for the regions that it had asked, and only for the orders that those had.

**Fix.** `status` waits for each region that the nodes have met and not retired, and that it did not ask. The command then asks every living region whether it has committed this very order, and fails at once if none has.
Checking only that the order's own region still lives was rejected, since an overrule can lose the order too.

**With other events.** A region that is down is waited for, as before. The question needs no room on a disk. If a topic whose count was unsettled is raised during the wait, the order does not cover the new shards, and the command says to give it again.

**Cost.** One more request to each region, as the wait ends.

**Test.** `an_erasure_is_unfinished_while_a_living_region_was_not_asked` and `a_region_says_whether_it_has_an_order_though_others_have_finished` in [`erasure.rs`](../testing/sim/tests/sim/erasure.rs).
Also [`keeping/an_old_cluster_file_calls_an_erasure_finished.py`](../testing/reproductions/keeping/an_old_cluster_file_calls_an_erasure_finished.py), [`keeping/an_erasure_that_was_lost_is_called_finished.py`](../testing/reproductions/keeping/an_erasure_that_was_lost_is_called_finished.py).
