# BUG-1901: uploads and restores failed on modest links, and a restore in five seconds of 503s

2027-01-08. Severity: high (no backup, or no restore). Status: **fixed**.

**The cause.** `object_store` gives each request 30 s in all. Objects have 32 MiB and go four or eight at once, so a node needed 36 Mbit/s and a restore 72.
A restore also had a node's two quick retries, without the protocol that tries again.

**The fix** is in [245](245-bucket-deadlines.md). A restore that fails even so [resumes](331-resuming-a-restore.md).

**The tests.** `a_large_upload_may_be_slow_but_a_hung_request_times_out`, `a_download_may_be_slow_but_may_not_stall` and `a_restore_waits_out_an_outage_but_not_a_mistake`.
