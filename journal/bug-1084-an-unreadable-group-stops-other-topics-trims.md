# BUG-1084: any token's group stops trims behind snapshots by tokens that may not read it

2027-01-02. Severity: medium. Status: **open**. No fix has been built.

**Kind.** Hostile tokens.

**What happens.** Any token's consumer group stops trims behind snapshots by tokens that may not read that group, even on other topics.

**How to avoid it.** Trim with a token that may read every `_group.NAME`.

**How it shows.** One team makes a group on its own topic. Another team's trim behind a snapshot then fails, and names `_group.NAME`, until its token may read that. Nothing is lost, but its topic grows.

**Cause.** Only a group's log says which topic it reads, and in doubt a trim keeps ([BUG-315](bug-315-a-trim-behind-a-snapshot-passed-groups.md)).

**Test.** `open_bug_a_group_of_another_topic_does_not_stop_a_trim_behind_a_snapshot`.

**What to try.** Keep a group's topic in the catalogue, which any token may list. A review found no smaller way that deletes nothing still needed. That one is not small either: a deleted group may begin again on another topic,
regions can disagree in a split, and the groups of 0.3.0 would lack it. To let a token that may trim read every group's log would show it their results.
