# BUG-3787: beside a retired region, an overruled lane never served

2027-01-09. Severity: medium. Status: **fixed**.

**How it showed.** An independent test of overrules retired far, emptied the three disks of east's lane 0, and overruled it. The lane stayed "catching up" for good, and took no append.

**Cause.** There were two. A lane entered an epoch only with every admission before it, and the other lanes keep the last 64. And its copy of the retired region's stream ended before what was admitted, so its readers waited for records that nobody could send.

**Fix.** A lane that lacks admissions which no lane keeps now skips them. A mark stands for them, so a reader fails as damaged at an entry that one of them placed, and is never given a wrong order. A lane that a split adds is born in the same way ([670](670-lanes-that-split.md)).
Once every other region is retired and every node has said what it holds, the head ends the copy with a record that has a gap on each of the lane's shards.

**Wrong guess.** The first fix ended the copy after the head's own last record, and waited until that was the longest. A head that is new to the lane never gets there, since a copy leaps over what is admitted.

**Left.** With a living region that has never had the records either, the lane takes appends but its readers still wait. And the error has no `resume_at`, since that is always a later entry of the same region.

**Test.** `overruled_lanes::a_lane_that_has_lost_a_retired_regions_entries_serves_again_and_tells_its_readers`, and its script in [testing/reproductions](../testing/reproductions/list.txt).
