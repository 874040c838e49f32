# BUG-1083: a forged record stopped its snapshot name for good

2027-01-02. Severity: low. Status: fixed.

**How it showed.** A program appends a record of its own making to `_snapshot.NAME`, with a floor that no snapshot can cover. Later saves succeeded, but the name had no snapshot to load. Other names were unaffected.

**Cause.** Floors only rise, and a snapshot that does not cover its region's floor was never loaded, since the entries after it may be trimmed. Nodes do not interpret these records. It takes a token that may
append to and trim `_snapshot.NAME`, which could as well save a false snapshot.

**Fix.** If no snapshot covers the floor, the client asks what is trimmed in fact, and loads one that covers that, as after a restore (S4).

**Test.** `a_snapshot_can_be_saved_and_loaded_after_a_forged_floor` (mutant 1283).

**Cost.** One more round trip for each lookup of such a name.

**The second fix.** Trims behind that name still failed with `Behind`. A floor that no snapshot covers now holds nothing back, and its region's next trim replaces it (`entries_are_trimmed_behind_a_snapshot_after_a_forged_floor`).
A false snapshot can still be saved by any token that may save. Deleting the topic `_snapshot.NAME` cures that, and any other forgery.
