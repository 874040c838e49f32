# BUG-3342: a late DELETE took an object that a restore had verified

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** In an independent test of failing buckets, an object's read-back was cut short, and the DELETE that followed was answered 504 but carried out 2 s later. `restore` reported 400 entries, and the new cluster had 300.

**The cause.** An upload deleted whatever it could not read back. But a restore names objects by their contents, and so put the same name again. So did partial copies.

**The fix.** Neither deletes after a failed read-back. A restore deletes what it did not put, once it has finished.

**The cost.** None.

**The test.** `only_objects_that_the_restore_did_not_put_are_deleted`.
