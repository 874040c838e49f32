# BUG-4471: small records are compacted shortly before their trim

2027-01-10. Severity: low. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** If `retain_bytes` keeps entries for a little longer than `compact_after`, which is 20 s, a node writes small records a second time just before it drops them. That takes disk time from appends. Nothing is lost.

**How to avoid it.** Set `compact_after` above the time for which entries are kept.

**How it showed.** The first form of `nor_is_it_if_the_segment_is_old` failed, and was given larger records. Put back, it still fails: compaction reads and writes 26.6 MB for 12 MB of entries that live for 50 s.

**Cause.** Padding and the trims' own items are over a fifth of each segment, so compacting one pays once it is 20 s old. `Store::pays` spares only a segment that a trim has already entered.

**Remedy.** Not tried: estimate from the trim's pace when it will reach a segment, and wait if that is soon.

**Test.** `open_bug_nor_is_it_if_the_segment_is_old_and_its_records_are_small`.
