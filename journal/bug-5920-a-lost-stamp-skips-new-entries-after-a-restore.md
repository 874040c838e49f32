# BUG-5920: a lost stamp skips new entries after a restore

2027-01-10. Severity: critical. Status: fixed.

**How it showed.** An independent test of restores. A consumer resumed from the stamp of its last entry, which the restore had lost. That failed until the new epochs had passed the lost ones. It then succeeded, and left out the 103 entries appended since the restore.

**Cause.** A restored cluster's epochs began 2 above the backup's, and so ran through those of the lost history again. A stamp could name two entries, and new entries came before lost ones.

**Fix.** They begin four billion higher, which is over a year of epochs of 10 ms. So a read from a lost stamp gives all that was appended since the restore.

| Option | Why not |
|---|---|
| Check that the entry exists | A new entry could have the same stamp, and the token may not read its shard. |
| Skip by the time since the backup | It would trust two clocks. |
| Refuse a lost stamp | That needs a new field in a stored change. A stamp is no evidence of a loss, as the promises say: a bookmark is. |

**With other features.** Epochs already leap, when a region admits another's. Cutoffs, erasures and raises from before the restore lie below the leap, and a new region follows it at its first admission. Two restores of one backup still share their stamps, as does one that 0.7.0 made with its lost history.

**Cost.** After a restore, a stamp's epoch has ten digits, and takes five bytes where it took up to four.

**Tests.** `a_restore_stamps_new_entries_after_those_that_it_lost`, and `s3/a_lost_stamp_skips_new_entries_after_a_restore.py`.
