# BUG-3722: the start of an unsettled proposal was dropped

2027-01-09. Severity: high. Status: **fixed**.

**How it showed.** The simulator's restless groups found it, in the first 50 seeds. Two regions raced to create a group, and a join returned while its proposal awaited the rival. Neither was settled.
The proposals expired in one region, which then created the group from `oldest`. The orders in between were skipped, though the other region had them.

**Cause.** A proposal's start was dropped whenever another claim beat it, even one whose author had never heard of it.

**Fix.** Every proposal's start counts. Only the region that settles the race drops those that it has read.

**Test.** `the_start_of_a_proposal_that_was_never_settled_counts`.
