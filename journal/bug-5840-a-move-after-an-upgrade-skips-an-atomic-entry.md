# BUG-5840: a move after an upgrade skipped an atomic entry

2027-01-10. Severity: critical. Status: **fixed**. It came with BUG-5208's fix, and was never released.

**How it showed.** An independent test of that fix ran a `per-key` group in every region on 0.7.0, where far passed a transfer on its key's shard. After the upgrade, east passed it on the lowest. A plain move joined their places, and no region ever got it.

**Cause.** Each region's row chose that entry's home by another rule, and the joined row can have only one.

**Fix.** The move is refused while a region that has worked since its upgrade has yet to pass such an entry on all of its shards. Once it has, every rule agrees that the entry is done.
The check only reads, and only for a `per-key` group that ran in every region through the upgrade. It fails if a trim has taken that backlog. `--force` skips it.

**Rejected.** The join could drop the uneven part of a row's work, and so only repeat. But a row has places for shards that do not exist, and those who merge rows know no counts, so all of its work would look uneven.

**Cost.** Such a move reads each region's backlog, as far as the furthest had come at the upgrade.

**What is left,** from reading. A forced move is not checked. Nor is a region whose first commit since the upgrade comes while the move is under way.

**Test.** `regions_that_gave_an_atomic_entry_different_homes_are_not_joined_until_one_has_passed_it`, a planted bug, and `upgrades/a_move_after_an_upgrade_skips_an_atomic_entry.py`.
