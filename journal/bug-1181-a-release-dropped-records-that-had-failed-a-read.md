# BUG-1181: a release dropped other records that had failed a read

2027-01-02. Severity: high (lost data). Status: fixed.

**How it showed.** In `holes_at_random_lose_nothing`, a pack failed a read for a while, and some of its records were released meanwhile. The pack was then deleted, with the rest. Peers repair this, so it loses entries on the last replica.

**The cause.** Records that have failed a read keep their file, and are tried again ([BUG-320](bug-320-a-node-destroys-its-own-good-copy.md)). They are listed in ranges, and a release forgot the whole of each range that it touched.

**The fix.** It forgets only the records that it releases.

**The test.** `a_release_of_some_records_that_failed_a_read_keeps_the_others`, which failed before the fix. Mutant 1381.

**The cost.** None.
