# BUG-3542: nobody could join a group that raises had taken past 2,048 shards

2027-01-09. Severity: high. Status: **fixed**.

**How it showed.** It was known from reading. Two regions each raise one of its topics in a split, and neither can refuse.

**Cause.** Every join checked the limit.

**Fix.** Only the creation of a group does, and a raise as before.

**Cost.** Such a join first loads the group's log.

**Test.** `a_group_that_rival_raises_take_past_its_limit_can_still_be_joined`.
