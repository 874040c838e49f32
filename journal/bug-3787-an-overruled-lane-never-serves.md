# BUG-3787: beside a retired region, an overruled lane never serves

2027-01-09. Severity: medium. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** If a lane loses all of its disks with a retired region's entries on them, an overrule leaves it "catching up" for good. Unless those entries were very few, it takes no append either.

**How to avoid it.** Give the region a bucket, and restore the cluster instead of overruling.

**How it showed.** An independent test of overrules retired far, emptied the three disks of east's lane 0, and overruled it.

**Cause, from reading.** A lane enters an epoch only with every admission before it, and the other lanes keep the last 64. Its copy of the retired region's stream also ends before what is admitted, and nobody can send the rest.

**Remedy.** No fix has been tried. The lane could skip to the admissions that are kept, and count the rest of that stream as an accepted loss.

**Test.** Its script in [testing/reproductions](../testing/reproductions/list.txt), which is expected to fail.
