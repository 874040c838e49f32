# BUG-3349: one lost answer stalls the backup for minutes

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** In an independent test of S3, the answer to one large upload was lost, and a restore two minutes later had none of 120 newer entries.

**Cause.** A request's deadline allowed a second for each 64 KiB, which is nine minutes for a full object. The library does not say when a body has been sent.

**Fix.** An upload is repeated after 30 s and a second for each MiB. Only the repeat gets the long deadline, and so do later uploads for as long as they prove to be that slow.

**Cost.** A lost answer still holds the backup for up to 62 s, and for as long as before on a link under 1 MiB/s. A link that becomes much slower than that wastes one try.

**Test.** `a_large_upload_whose_answer_is_lost_is_repeated_after_about_a_minute`.
