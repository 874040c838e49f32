# BUG-3634: a path through two nodes of a third region was taken for a split

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** An independent test of shipping healed a split in part: east reached one node of central, and far its others. While far copied east's backlog, a member there created east's group anew, and 100 of 100 orders were invoiced twice.

**Cause.** A ping said only which regions its own node reaches. No node that far heard from reached east, so far went on as it must in a split (promise 8).

**Fix.** A ping also names the regions that the caller's neighbours reach. That word is not passed on again, so it cannot go round in a loop. A longer chain needs no more, since any region with a path makes a new group wait.
A split of two regions from a third is recognised up to half a second later.

**Test.** `nor_does_one_that_is_copying_it_through_different_nodes_of_a_third_region`, with mutant 3634.
