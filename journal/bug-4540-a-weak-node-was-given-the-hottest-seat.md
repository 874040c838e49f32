# BUG-4540: a weak node that had been relieved was given the hottest seat

2027-01-10. Severity: medium. Status: **fixed**.

**How it showed.** On separate machines, a starved VM was set aside, passed its probes once it had no load, and was taken back. Within a second it had several seats, twice among them the hottest lane's. Remote delivery then took 2 to 5 s, until it was relieved again.

**Cause.** It was the emptiest node, so the move that seemed to gain most gave it the largest seat. Its weight was too small to prevent that, or still 1, since ejection is quicker than weights. And once a weight rose, the lanes waited two seconds more.

**Fix.** A node that is late, or whose weight is held, takes load only from one that is later. A node that is set aside while it waits for a core has its weight doubled. A rise in weight moves lanes at once. See [791](791-a-weak-node-stays-relieved.md).

**Test.** `a_node_that_has_been_late_is_given_no_more_load`, `nor_is_one_that_was_set_aside_while_it_waited_for_a_core` and `a_node_is_relieved_as_soon_as_its_weight_rises` in `testing/sim/tests/sim/weights.rs`.
