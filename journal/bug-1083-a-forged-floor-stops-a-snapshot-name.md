# BUG-1083: a forged record stops its snapshot name for good

2027-01-02. Severity: low. Status: **open**. No fix has been tried.

**How it shows.** A program appends a record of its own making to `_snapshot.NAME`, with a floor that no snapshot can cover. Later saves succeed, but the name has no snapshot to load. Other names are unaffected.

**Cause.** Floors only rise, and a snapshot that does not cover its region's floor is never loaded, since the entries after it may be trimmed. Nodes do not interpret these records. It takes a token that may
append to and trim `_snapshot.NAME`, which could as well save a false snapshot.

**Test.** `open_bug_a_snapshot_can_be_saved_and_loaded_after_a_forged_floor`.

**What to try.** Pass over a floor that is beyond the region's clock, or let an administrator delete a name.
