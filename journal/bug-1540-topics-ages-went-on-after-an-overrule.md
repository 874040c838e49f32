# BUG-1540: before an upgrade was finalized, retention went on after an overrule

2027-01-03. Severity: medium (lost data). Status: **fixed**. It was what [BUG-314](bug-314-an-overrule-brought-back-an-old-retention.md) had left.

**How it showed.** In a script at protocol version 4, a topic with an age was made `forever`. The epoch lane lost that change and was overruled, and the old age deleted the entries.
In another, a node gave the lane its lost settings back, and their age deleted a topic whose `forever` was lost with them.

**The cause.** Version 4 has no field for a suspension. So only the region's retention was removed, and a node's newer settings brought even that back.

**The fix.** Version 4 records the suspension as samples of the age 0, which no topic can have, and which 0.3.0 stores like any other. It lasts through failovers and finalizing, and `sennit admin set` ends it.
The region's retention is still removed too, for the sake of a head of 0.3.0.

**The tests.** `before_an_upgrade_is_finalized_an_overrule_suspends_topics_ages_too` and `before_an_upgrade_is_finalized_recovered_settings_take_nothing_from_a_topic`, in `retention_changes.rs`. Both lose entries under mutant 1740.

**The cost.** As at version 5: after such a loss, disks fill until an operator acts.

**What is left.** While a node of 0.3.0 heads the epoch lane, it records no suspension, and drops one that it finds as an unused age. A later head cannot know of either.
Only that release's code decides this, so it has no fix. `open_bug_an_overrule_suspends_topics_ages_under_a_head_of_0_3` has the simulator imitate such a head. Upgrade every node of the region before an overrule, and roll none back until the settings are confirmed.

**Review.** An independent review overruled the epoch lane of three real nodes that were upgraded but not finalized. It then rolled them back to the real 0.3.0, once in turn and once all together, and forward again.
No node panicked or logged an error, and topics that were kept for ever, for an hour or by default lost nothing. The suspension ended under 0.3.0, as said above. Without a rollback it outlasted finalizing, and `admin set` ended it, in three runs of three.
Since the region's own retention is removed, `status` gives the suspension as a warning, and is healthy.

**Closed on 2027-01-08.** No program of 0.3 can take part in a cluster any more, and no node runs at version 4 ([journal 210](210-one-version-on-the-wire.md)). The fix for that version went with it. Its scripts run at the present one, without `before_an_upgrade_is_finalized_` in their names.
