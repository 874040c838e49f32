# BUG-1005: a node's budget of credit went to feeds that could not use it, and missed what they held

2027-01-02. Severity: low. Status: fixed. It came with the fix of [BUG-392](bug-392-one-lane-catches-up-at-a-fixed-speed.md), and was in no release.

**How it showed.** In an independent review, in unit tests of the sharing alone. No whole cluster was seen to do either.
A feed on a thin link with a hundred times the backlog left a fast feed 1% of the budget. And feeds held 320 MiB of a budget of 256.

**Causes.** Shares went by backlog, whatever a feed's speed. And a feed that began afresh had no credit out, though it kept the records that had arrived.

**Fix.** A feed that takes under 4 MiB in a quarter of a second has no share. Records that have arrived count against the budget.

**Tests.** `a_feed_on_a_thin_link_leaves_the_budget_to_one_that_can_use_it` and `a_nodes_feeds_never_hold_more_than_its_budget`, in `shipping/receiver.rs`. Mutant 1212.

**Cost.** None.
