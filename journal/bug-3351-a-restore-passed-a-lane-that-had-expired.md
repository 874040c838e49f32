# BUG-3351: a restore called a point consistent though one lane had expired beyond it

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** In an independent test of failing buckets, one lane's uploads stalled for longer than the retention. `restore` succeeded, and 20 atomic appends were on one of their two shards.

**The cause.** Only the epoch lane's trim was compared with the cut, and only if it had admitted another region.

**The fix.** A restore refuses if any stream has lost entries from beyond the cut to retention, unless the loss is accepted.

**The cost.** None.

**The test.** `a_restore_refuses_if_one_lane_has_expired_beyond_its_point`. Mutant 3351.
