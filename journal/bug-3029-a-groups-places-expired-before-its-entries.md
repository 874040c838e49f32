# BUG-3029: a group's places expired on a topic that was made `forever`, and a trim then passed it

2027-01-09. Severity: critical (lost entries). Status: **fixed**.

**How it showed.** An independent test of expiry found it on real processes. A topic was made `forever` under a running group. The member stopped for 30 s, and its places were gone. A trim behind a snapshot then deleted ten orders that it had yet to commit.

**The cause.** Only a join lengthened the group's log, and it went by a cached topic. Trims, lists and `status` took an expired group for none.

**The fix.** The catalogue lengthens a group's log whenever it logs either that or one of the group's topics, so a change in another region counts too. An expired group is listed, `status` warns of it, and a trim behind a snapshot of its topics fails. That needs [BUG-3031](bug-3031-an-expired-deletion-looked-like-an-idle-group.md)'s record of deletions.

**A regression.** An independent test of the upgrade found that the catalogue never learned of a deletion by release 0.5. Once that record expired, the group stopped trims.
Now whoever lists or describes a group, or trims past it, has the catalogue record what the group's log shows. `sennit status` does so for every group, and an upgrade ends with that. The same covers a deletion that was cut short.
Nodes cannot do it by themselves, since their certificates grant no group's log.

**The cost.** An abandoned group holds back such trims until it is deleted. A deletion that expired before the upgrade has left nothing that tells it from an abandoned group, so `status` names that too.
A log from before release 0.5 names no topics, so only a join lengthens it.

**The test.** `a_topic_that_is_made_forever_keeps_its_groups_places_for_ever`, `a_trim_behind_a_snapshot_stops_at_a_group_whose_places_have_expired_until_that_is_deleted` and `a_deletion_that_the_catalogue_missed_is_recorded_by_whoever_lists_the_groups`.
