# BUG-5012: a healthy backup needs a lost object

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** In an independent test of backups, the bucket lost an old object, and retention then passed its records. `status` said that the bucket had everything. But the newest manifest was from before the trim, so `restore` refused, and `--accept-loss` gave nothing. BUG-4830 had noted this as a limit.

**Cause.** A loss stopped counting once it was trimmed, and a trim alone was no reason to write a manifest or to show a lag.

**Fix.** A trim of a stream that has a loss shows as a lag, and hastens the manifest. A new head already shows one until its first manifest.
Doing so for every trim would double a busy region's manifests. So a loss that nobody has noticed still does not show, as anywhere else in the bucket. Nothing but uploads is affected.

**Cost.** One more manifest for each such trim.

**Test.** `a_backup_that_shows_no_lag_needs_no_lost_object_that_retention_has_passed`, and mutant 5012.
