# BUG-5001: a healthy backup cannot be restored

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** In an independent test of backups, `restore` refused both regions' buckets of a healthy cluster, even with `--accept-loss`, and a `forever` topic was lost with them.
It took a `retain_bytes` that kept under 35 s, or any retention and one lost old object. A script of the simulator had met the same refusal, and had been eased to accept it.

**Cause.** The cut was read from the epoch lane's admissions. That lane has no topic's entries, so the region's retention trims it without waiting for topics or uploads. A restore also refused whenever a lane of shards was trimmed beyond the cut.

**Fix.** Both are in the restore (`keep/archive/cut.rs`), so backups that already exist are mended too.

- Every founding lane logs all admissions, and keeps them for as long as the longest topic. The cut comes from any lane that still has it.
- If retention has taken an entry beyond the cut from a lane of shards, all that is inside has expired in every topic (T12). The restore raises every cutoff to the cut, so that no half of an atomic entry shows (BUG-3351), and says that the topics are empty.
- If no lane has an admission that all have uploaded, the cut is what all have closed, and is hidden in the same way.

| Option | Why not |
|---|---|
| The epoch lane keeps admissions as long as the topics | A second copy of what the other lanes keep, for ever. It mends no existing backup. |
| Trims wait for uploads | A bucket that is down would fill the disks. |
| Manifests wait for each other | Records that are trimmed first are never uploaded, so a manifest cannot leave out its trim. Every lane would wait for the others. |

| With | It does this |
|---|---|
| A shorter retention or a deletion after the cut | That trim proves nothing of the cut's retention. The restore still refuses without `--accept-loss`, until the next uploads, and always goes on with it. |
| A new region, or an earlier restore | Trims that were taken over prove nothing either, and are treated in the same way. |
| Growth | An added lane lacks the admissions from before its split, so it is not read. |
| An overrule | A mark that stands for lost admissions ends the cut, unless all of them are inside it. |
| Raises, trims, erasures, quotas | No change |

**Cost.** Nothing in a running cluster. Such a restore reads one lane twice.

**Tests.** `a_kept_topic_is_restored_to_a_point_that_the_regions_retention_has_passed`, `a_restore_hides_all_of_a_point_that_one_lane_has_expired_beyond`, and mutants 5001 and 3351.
`disks_that_would_fill_within_one_period_take_every_append` restores at an arbitrary moment again, and the seeds no longer excuse this refusal.
