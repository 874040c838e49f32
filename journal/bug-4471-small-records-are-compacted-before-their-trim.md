# BUG-4471: small records are compacted shortly before their trim

2027-01-10. Severity: low. Status: **fixed**.

**How it showed.** The first form of `nor_is_it_if_the_segment_is_old` failed, and was given larger records. Put back, it still failed: compaction read and wrote 26.6 MB for 12 MB of entries that lived for 50 s.

**The cause.** Padding and the trims' own items are over a fifth of each segment, so compacting one paid once it was 20 s old. `Store::pays` spared only a segment that a trim had already entered. The same went for any text.

**The fix.** Compaction weighs what it frees by the time that retention would still keep it ([885](885-what-appends-wait-behind.md)).

**The test.** `nor_is_it_if_the_segment_is_old_and_its_records_are_small`, with mutant 4471.
