# BUG-3860: a region that was added after a restore might never join

2027-01-09. Severity: high. Status: fixed.

**How it showed.** Ten of 120 new seeds of `lifetimes` stalled. After a restore of several regions, one that was added admitted nothing from the restore's source, and so served no topics. `status` wrongly said that they held different histories.

**Cause.** An admission names where its region's copies of the other epoch lanes ended, and that can be beyond the restore's cut. The restore keeps the admission, and drops those records.
Restored regions never read old admissions, but an added one does, and `provenance.rs` took them for another history.

**Fix.** Admissions up to the cut of a stream's last restore point are not checked. They admit only what is inside the cut, which every region has alike. Later ones are checked as before.

A new region gets restore points apart from the records, and often after them. So a disagreement is taken back once a point covers it, and is not reported while a restored region's points have yet to come.
If 0.5.0 made the restore, the region does not say that it was restored, so that report may show until the points come.

| Not chosen | Why |
|---|---|
| Have the restore rewrite the sources | It would not help a cluster that is restored already. |
| Look ahead for the restore's own admission | It may lie beyond the 4,096 admissions that are read ahead. |
| Ship no record before its stream's points | A source can have the records before its own lane's state has the points. |

**Tests.** `restores::a_region_joins_after_a_restore_that_dropped_the_source_of_an_admission`, which failed before the fix, and two mutants 3860. It replaces the seed that was expected to fail.
The ten seeds pass with the fix.

An independent test showed the bug on real processes, where the fix joined within 2 s.
