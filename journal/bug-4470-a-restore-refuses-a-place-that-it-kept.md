# BUG-4470: a restore refuses a place that was read after a power cut

2027-01-10. Severity: low. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** After a restore, a bookmark is refused although all of its entries were restored, if it was read after a power cut of the whole region which the backup does not reach. Nothing is skipped or repeated.

**How to avoid it.** Start that reader again from a time, or from `oldest`.

**How it showed.** This was the last part of [BUG-334](bug-334-snapshots-and-groups-are-unusable-after-a-restore.md). Its test was inverted to expect the refusal, and the bug was closed. Put back as it was, the test still fails.

**Cause.** A bookmark's anchor is the newest record that its reader had heard of, which is here of a controller that the backup never saw. A region that was started from old disks could issue the same bookmark for another entry, so the restore is right to refuse *that* bookmark.

**Remedy.** Not tried: a reader could anchor each entry in that entry's own record. Pages would have to say which that is.

**Tests.** `open_bug_a_place_inside_the_cut_is_taken_though_it_was_read_after_a_power_cut`. Until it is fixed, `a_place_that_was_read_after_a_power_cut_which_the_backup_lacks_is_refused` checks that the error is clear.
