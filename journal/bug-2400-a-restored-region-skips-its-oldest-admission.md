# BUG-2400: a restored region can skip the entries of its oldest admission

2027-01-08. Severity: medium. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** After a restore from a region that has a retention, another region can lack some of the oldest entries that had not yet expired. Its reads from `oldest` begin after them.

**How to avoid it.** Read those entries in the region that made the backup, which has them.

**How it showed.** In seed 1365, restored region 2 lacked 40 entries that had expired in neither it nor the source. It had admitted the ones that were traced in its epoch 31.

**The cause.** The source trimmed region 2's streams through the records that close epoch 30. Those records also hold the admission that opens epoch 31. A reader cannot place entries whose admission is gone, and so begins after them.
`TrimLimit::deps` guards against that, but by reading only for a region's own streams. The fault is probably as old as restores.

**The test.** `open_bug_every_restored_region_reads_all_that_had_not_expired` runs that seed. Any change of timing may stop it from reaching the bug, so it needs a script.

**What is left.** All of it. With a bucket, a copy's trim should stop before a record that admits entries which are kept. To refuse the whole trim, as `deps` does, could stop retention.
