# BUG-335: an emptied bucket is not refilled from a region that has trimmed anything

2027-01-02. Severity: critical. Status: **open**. No fix has been tried.

**How it showed.** With retention, a region whose bucket was emptied gave 0 of 900 unexpired entries, though another region had them all. A trim of one shard in the other region also blocks the repair of every other.

**Cause.** The region asks only from its first lost record, which the other has trimmed (`archivist.rs`, `backfill.rs`).

**Test.** `open_bug_an_emptied_bucket_gets_what_another_region_has_yet_to_trim`.

**What to try.** Ask for each lost range, from where the source still has it. That needs BUG-336 too.
