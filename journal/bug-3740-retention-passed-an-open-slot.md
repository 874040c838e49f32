# BUG-3740: `retain_bytes` passed an atomic entry that had yet to be stored

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** Seed 95000741 failed T1 at 08716b1b. A lane had a slot open in epoch 44, and raised its cutoff to epoch 53. The topic then got a retention of its own, and the slot's entry was committed below the cutoff.
In the seed that change had yet to be acknowledged. In the script it has been, so an acknowledged entry of a topic that is kept for ever could never be read.

**The cause.** The horizon by age waits for every lane to close an epoch. The one by size went by the epoch lane alone.

**The fix.** Each lane's horizons stop at the last epoch that it had reported closed when they were made.

Stopping the whole region there would let one dead lane fill every disk. And it would not do for a lane to look at its own slots: once one closed, horizons from before the change would take its entry.

**The cost.** A lane frees nothing after an open slot, as while that append's coordinator is down.

**The test.** `retain_bytes_does_not_pass_an_atomic_entry_that_has_yet_to_be_stored`. Mutant 3740.

**A second look** (2027-01-10). The known issues still said that `retain_bytes` had taken an atomic entry's late copy, and that nobody had traced it. That row was written for the same seed, 95000741, in 200f7434, two hours before this fix, and was never deleted.
`a_reservation_that_is_open_across_a_change_of_retention_loses_no_copy` looked for relatives in 24 cases, and found none. It changes to `forever` or to an age, before or after the horizon passes the slot, fills the slot before the change is acknowledged,
kills the head of the slot's lane or of the epoch lane, and makes the change from another region.
