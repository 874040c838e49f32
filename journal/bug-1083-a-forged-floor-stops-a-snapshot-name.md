# BUG-1083: a forged record stopped its snapshot name for good

2027-01-02. Severity: low. Status: **partly fixed**.

**Kind.** Hostile tokens.

**What happens.** A token that may save a snapshot can forge a record, after which nothing is trimmed behind that name. Some forgeries stop its saves or loads too.

**How to avoid it.** Grant `_snapshot.NAME` only to its owner. To cure it, delete that topic and save again.

**How it showed.** A program appends a record of its own making to `_snapshot.NAME`, with a floor that no snapshot can cover. Later saves succeeded, but the name had no snapshot to load. Other names were unaffected.

**Cause.** Floors only rise, and a snapshot that does not cover its region's floor was never loaded, since the entries after it may be trimmed. Nodes do not interpret these records. It takes a token that may
append to and trim `_snapshot.NAME`, which could as well save a false snapshot.

**Fix.** If no snapshot covers the floor, the client asks what is trimmed in fact, and loads one that covers that, as after a restore (S4).

**Test.** `a_snapshot_can_be_saved_and_loaded_after_a_forged_floor` (mutant 1283).

**Cost.** One more round trip for each lookup of such a name.

**What is left.** Trims behind that name fail with `Behind` for good (`open_bug_entries_are_trimmed_behind_a_snapshot_after_a_forged_floor`). From reading, there is still nothing to load if the floor names other shards, or the token
may not read them, and a forged manifest can stop saves. Deleting the topic `_snapshot.NAME` cures all of these (`deleting_the_topic_of_a_snapshot_name_cures_a_forged_floor`), and takes its snapshots too.
