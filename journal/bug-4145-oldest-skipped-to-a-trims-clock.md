# BUG-4145: a read from `oldest` skipped to a trim's clock, past an entry that had to be kept

2027-01-10. Severity: high. Status: fixed.

**How it showed.** Seed 1617 failed at 037841dc: a reader from `oldest` lacked an atomic entry that retention had to keep, and got no error. The entry was still stored. The code is as old as 0.6.0, and the seed only had a new schedule.

**The cause.** A trim says how new each shard's dropped entries may be, and such a reader begins after that. Where the trim knows only a bound, as from an index that goes on beyond it, it took its last record's clock.
That record had reserved a slot in epoch 95, and had entries only up to epoch 94. Retention had judged the trim by those entries. So the reader began after the slot's stamp, whose entry came five records later.

**The wrong guess.** We first blamed the fix of BUG-3155, which had changed how such a reader finds its start that day.

**The fix.** A trim claims no more than `StreamState::entry_ceiling`, which is the stamp that retention judges it by. Trims that are already stored keep their bounds.

**The test.** `a_trim_claims_no_entry_beyond_the_last_epoch_that_had_one`.
