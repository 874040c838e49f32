# BUG-1660: records that every disk had damaged were never reported, if something waited for them

2027-01-08. Severity: medium (outage). Status: **fixed**.

**How it showed.** BUG-550's test failed under another schedule. Every node had said that it lacked the record, but `status` only called it short of a copy. Readers got "unavailable", the loss could not be accepted, and shipping stayed blocked.

**The cause.** A sender had requested the record, so its gap was listed twice. `DamageDetector::judge` moved the sources' answers for the first, and replaced them with none for the second.

**The fix.** A gap is judged once.

**The test.** `shipping_goes_on_past_an_entry_that_every_disk_has_damaged`, which now runs under eight schedules, and mutant 1670.
