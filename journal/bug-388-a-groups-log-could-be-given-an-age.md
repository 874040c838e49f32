# BUG-388: a token without `--trim` could give a group's log an age

2027-01-02. Severity: medium (lost data). Status: fixed.

**How it showed.** A token that could only append created `_group.billing` with an age of an hour. The group of a `forever` topic then lost its place.

**The cause.** Members create their group's log with their topic's retention, and need no `--trim` for that. Whoever came first decided, and a member took what it found. `default` did the same harm as an age.

**The fix.** Creating a group's log again lengthens its retention, just as if another region had created it at the same time. Each member does that as it joins. A retention that was set with
`set-retention`, which needs `--trim`, stays as it is. We did not refuse the age, since the groups of every topic with an age would then keep their logs for ever.

**The test.** `a_groups_log_lasts_as_long_as_its_topic_whoever_created_it`, and mutant 588.

**The cost.** A token that may append to a group's log can make it last longer, until somebody sets its retention. If a topic goes from `default` to an age or back, its groups' logs become `forever` at the next join.

**What is left.** Such a token can still move the group's places, or delete the group, as any member can.

**Review.** An independent review created the log with an age in one region, and joined in another. Both ended with `forever`. The test fails under mutant 588.
