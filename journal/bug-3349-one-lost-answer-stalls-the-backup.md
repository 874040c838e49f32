# BUG-3349: one lost answer stalls the backup for minutes

2027-01-09. Severity: medium. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** If S3 stores a large object and never answers, the region's backup stands still for up to nine minutes. `status` shows the lag.

**How to avoid it.** Restart the node that is uploading.

**How it showed.** In an independent test of S3, a restore two minutes later had none of 120 newer entries.

**Cause, from reading.** A request's deadline allows a second for each 64 KiB, even once its whole body has been sent.

**Remedy.** No fix has been tried.

**Test.** Its scripts in [testing/reproductions](../testing/reproductions/list.txt), which are expected to fail.
