# BUG-6101: a Kafka group's generations begin again

2027-01-10. Severity: low. Status: fixed.

**How it showed.** It was a lead from reading: generations began again at 1 once a group had been empty, so a stale member's commit might pass.

**That cannot happen.** A commit is checked by its member's id first, which has 128 random bits and is never given again, even to a static member. But sticky assignors believe the member that claims a partition in the highest generation, so a returning member could outrank the true owner.

**Fix.** A group goes on from the highest generation in any region's last roster. That adds no record and no wait. Only a group that has been forgotten, or a rollback that takes its rosters, begins again.

**Test.** `test_a_generation_is_never_reused_though_the_group_was_empty`, which also shows that the stale id is refused.
