# BUG-309: a node that rejoined a lane reported a copy that it had released

2027-01-02. Severity: medium. Status: fixed. Code: `history/mod.rs`, `shipping/mirrors.rs`.

**How it showed.** Seed 61152252 broke invariant H3, after other changes had altered what it does.

**Cause.** A former member may release the *suspect end* of a remote stream before it is admitted. If the same process then rejoined the lane, it remembered that its copy had been whole, and reported those epochs as copied.
The region could admit them on its word. H2 had left `replicas` copies on other nodes, so nothing was lost, but those nodes need not have been members any more.

**Fix.** A node notes that it has released records that were not admitted. When it rejoins, it treats the gap as a hole, as it does after a restart, and reports nothing until that is filled.

**Test.** `a_node_that_released_a_suspect_end_reports_no_copy_until_it_has_it_again`, and mutant 509. The seed passes with this fix alone, on the commit where it failed.

**Cost.** In that rare case, admission waits for the node to fetch the records again.

**Review.** An independent review found, by reading, no other release of records that are not admitted: eviction takes only admitted ones, and a restart forgets that a copy was whole.
