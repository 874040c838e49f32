# BUG-3097: `status` said that a bucket had everything while it lacked a retirement

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** An independent test of backups retired a region, waited for "has everything", and lost the cluster. `restore` then asked for nodes of the retired region.

**The cause.** A retirement is in no lane's log, so nothing was uploaded for it. It reached the manifests only when they were next refreshed, up to 53 s later.

**The fix.** A head compares the cluster's regions, their identities and their retirements with those in its last manifest. A difference counts as lag, and makes the next manifest urgent.
A change of the region's retention was no lag either, and now counts as an entry (BUG-3091).

**The cost.** One more manifest for each lane when a region is founded or retired.

**The test.** `a_bucket_that_has_everything_has_a_retirement`. Mutant 3097.
