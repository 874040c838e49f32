# BUG-1595: a region admitted nothing more after losses were accepted

2027-01-03. Severity: medium (outage). Status: **fixed**.

**How it showed.** In seed 75007291, three regions evicted everything at once, and their buckets lost objects. An operator accepted the losses. Central, a region of one node, then copied the other regions' new records,
but ten minutes later it had admitted none of them. `status` was not healthy, and said that central lacked those entries.

**The cause.** To admit far's epochs, the epoch lane's head reads far's admissions, and begins at the record before them. That record was in an accepted loss of the epoch lane's stream.
`RemoteAdmissions::take` ignored every answer but a page, so it asked again for ever. East's entries depended on far's, and waited too.

**The fix.** The head goes on after the loss, and lets the next record's dependencies stand for the lost admissions. Those depended on no more, so no effect is admitted before its cause.

**The test.** `a_new_head_goes_on_admitting_after_a_loss_of_admissions_is_accepted`, and mutant 1643. Eviction spares the last admitted record, so scripts that only evicted, restarted or replaced disks never reached the state.
This one damages that record on the disks, and found [BUG-1640](bug-1640-a-seek-ran-from-the-disk-into-a-loss.md).

## Closed in 0.5

The head goes on after the loss, and lets the next record's dependencies stand for any lost admission. Those depend on no less, so no effect is admitted early, and the condition above is not needed.
The tests are `a_new_head_goes_on_admitting_after_a_loss_of_admissions_is_accepted` and `admissions_that_were_lost_are_passed_and_still_hold_an_epoch_back`, with mutant 1677.
