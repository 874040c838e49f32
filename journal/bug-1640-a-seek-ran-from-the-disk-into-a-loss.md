# BUG-1640: a seek that ran from the disk into an accepted loss was repeated for ever

2027-01-08. Severity: medium (outage). Status: **fixed**.

**How it showed.** The script for [BUG-1595](bug-1595-an-accepted-loss-stopped-admission.md) failed under 3 salts of 16, with that bug fixed. Central admitted nothing more.

**The cause.** Central's disk had records 48 and 49 of east's epoch lane, and 51 on. The loss of 50 was accepted. The head sought by clock from before the loss. That record was on its disk, so the read was not
allowed to go on to the bucket. It fell short, met the gap, and was answered `Missing`. Only a read of the bucket is answered `Lost`.

**The fix.** A read may also go on to the bucket if the disk's records end just before an accepted loss (`Store::may_run_into_loss`). Every read of the store by a node goes through that choice, and not only the epoch lane's.

**The test.** `a_new_head_goes_on_admitting_after_a_loss_of_admissions_is_accepted`, and mutant 1642.
