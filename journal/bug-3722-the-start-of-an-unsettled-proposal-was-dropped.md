# BUG-3722: the start of an unsettled proposal was dropped

2027-01-09. Severity: high. Status: **fixed**.

**How it showed.** The simulator's restless groups found it, in the first 50 seeds. Two regions raced to create a group, and a join returned while its proposal awaited the rival. Neither was settled.
The proposals expired in one region, which then created the group from `oldest`. The orders in between were skipped, though the other region had them.

**Cause.** A proposal's start was dropped whenever another claim beat it, even one whose author had never heard of it.

**Fix.** Every proposal's start counts. Only the region that settles the race drops those that it has read.

At first a loser's work then went unreported, since its places had gone back before it heard that it had lost. The same seeds found that. The report now goes by the furthest work from any start.

**Test.** `the_work_of_a_loser_with_a_later_start_is_named_though_the_winner_has_no_member` and `the_start_of_a_proposal_that_was_never_settled_counts`. The first was not seen to fail, though its seed was.
