# BUG-1084: any token's group stops trims behind snapshots by tokens that may not read it

2027-01-02. Severity: medium. Status: fixed.

**How it shows.** One team makes a group on its own topic. Another team's trim behind a snapshot then fails, and names `_group.NAME`, until its token may read that. Nothing is lost, but its topic grows.

**Cause.** Only a group's log says which topic it reads, and in doubt a trim keeps ([BUG-315](bug-315-a-trim-behind-a-snapshot-passed-groups.md)).

**Fix.** A member adds its topics to a set in the catalogue's entry for `_group.NAME`, before it writes any plan, and only a reader of a topic may add it. The set only grows, and regions take the union,
so a deleted group and a split need no rule. A trim goes by the set only for a group that it may not read.

**Test.** `a_group_of_another_topic_does_not_stop_a_trim_behind_a_snapshot`.

**Cost.** Any token can list the ids of a group's topics. A group from before 0.5 has no set, and still stops such a trim.
