# BUG-4816: one sample decided for good whether a segment compresses

2027-01-10. Severity: medium. Status: **fixed**. It came from [885](885-what-appends-wait-behind.md), and was in no release.

**How it showed.** From reading, and then in a test. A segment of 16 records of 1 MB, of which 14 shrink to almost nothing, was never compacted, even on a full disk.

**Cause.** A segment of large records is sampled in as few as one place, to spare a node that is behind. That verdict was kept until a restart.

**Fix.** Such a segment is sampled once more, in all eight places, when the disk needs room or when it has been kept for 30 times `compact_after`, which is ten minutes by default.

**Tests.** Those that begin with `a_thin_sample`, with mutant 4816.
