# BUG-3720: a rival with other topics lost its start, and repeated work in silence

2027-01-09. Severity: high. Status: **fixed**.

**How it showed.** By reading. Two sides of a split create a group with different lists of topics, which have one in common.

**Cause.** The losing list's plans were ignored. So its earlier start did not count, and its work was reported only if a commit came after the winner's plan.
And two starts from the beginning had the same id, so such a commit moved the winner's places, though its atomic entries had other homes.

**Fix.** A start's id covers its topics. On the common topics, the loser's start counts as a rival's, and its work is reported and done again.

**Cost.** A commit from the beginning is seven bytes longer.

**Test.** `a_rival_with_other_topics_has_its_start_count_and_its_work_named`.
