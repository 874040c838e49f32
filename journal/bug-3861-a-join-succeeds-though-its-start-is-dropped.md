# BUG-3861: a join succeeds though its start is then dropped

2027-01-09. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** If three regions create a group at once as a split heals, a join that requires its own start can succeed, and the group can still begin later. It never gets the entries between.

**How to avoid it.** Create a group in one region, before the others join it.

**How it showed.** One of 120 new seeds of `readers` skipped an order. It has not been tried on real processes.

**Cause,** from its trace. A rival turns a member's proposal into a request, so its join returns before the creation is settled. A third region then wins, and drops the other starts as it settles. The first member ends only afterwards.

**Remedy.** Hold such a join until the creation is settled, or keep the lowest start. Neither has been tried.

**Test.** `open_bug_the_start_of_a_join_that_succeeded_counts`. It is a seed, so any change of timing may lose it.
