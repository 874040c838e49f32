# BUG-504: two changes of retention lost entries until an upgrade was finalized

2027-01-02. Severity: medium (lost data). Status: **fixed**. Both were as in 0.3.0. The tests are in `testing/sim/tests/sim/retention_changes.rs`.

**How it showed.** At protocol version 4, a topic was made `forever` on one side of a split, and the other side deleted its expired entries at the heal (BUG-312). Or a topic was given an age that another topic had,
the epoch lane moved, and its older entries went at once (BUG-313).

**The cause.** Version 4 has no message to ask another region for its topics, and no place in a lane's state for the time of a change.

**The fix.** Both use only what 0.3.0 can read.

- The epoch lane's head notes what is shipped, and counts an empty entry, which every other region must admit. Once it has read each one's log as far as that admission, it has their topics. Until then the horizons that it sends stop short of what it noted.
- When a topic is given an age, the samples of that age are dropped in the same record.

**The tests.** `before_an_upgrade_is_finalized_the_other_side_of_a_split_can_keep_a_topic` and `before_an_upgrade_is_finalized_a_new_age_counts_from_the_change_after_a_failover` failed before the fix. Mutants 704.
Four more show that entries still expire, in idle regions and in busy ones, and that finalizing frees a full disk.

**The cost.** All of it ends when the upgrade is finalized.

- If there are topics, a region that is too full to copy the others' logs expires nothing new. Finalize, or trim.
- The result of a check is not stored. So if the epoch lane moves in a split, retention pauses until the heal.
- Topics that already have the age keep their entries for up to one age more.

**What is left.** An epoch lane whose head still runs 0.3.0 has both bugs. Late horizons were [BUG-1541](bug-1541-late-horizons-before-an-upgrade-is-finalized.md).

**Review.** An independent review rolled two regions of real 0.3.0 nodes forward, back and forward again, and then finalized. Entries expired on time at each stage, and a `forever` topic lost none.
An upgraded region also kept the expired entries of a topic that a region of 0.3.0 had made `forever` while they were apart.

**Closed on 2027-01-08.** No program of 0.3 can take part in a cluster any more, and no node runs at version 4 ([journal 210](210-one-version-on-the-wire.md)). The fix for that version went with it. Its scripts run at the present one, without `before_an_upgrade_is_finalized_` in their names.
