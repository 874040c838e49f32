# BUG-3621: after the upgrade, a named writer's restart loop stopped for good on a raised topic

2027-01-09. Severity: medium. Status: fixed.

It was in no release.

**How it showed.** An independent test of upgrades made 15,000 transfers between two keys under 0.5.0, in a topic that had been raised. Afterwards `was_committed(1)` said "too old" at every restart.

**Cause.** [BUG-3002's fix](bug-3002-was-committed-affirmed-lost-appends-after-a-raise.md) trusted a mark of 0.5 only for keys that never shared a shard. The loop asks before it appends, so it never wrote a new mark.

**Fix.** An old mark also counts if some lane has a later batch of the writer's from after the raise that parted the keys, with no gap at the number. The writer then either submitted the number as an atomic append, or was told that it was committed.

**Cost.** If 0.5.0 had already given BUG-3002's false answer, and the writer went on, the same answer is given again. The stored state is then that of a sound writer, so no rule can tell them apart. A writer that has batched nothing since the raise still gets "too old" for such keys, since its state is that of BUG-3002. It can check the log, and go on from `next_number`.

**Test.** `an_old_mark_counts_for_a_number_that_its_writer_passed_after_the_raise`.
