# BUG-386: one token's million shards halved everybody's retention

2027-01-02. Severity: medium (early expiry). Status: **partly fixed**: the retention is fixed, and the disk writes in part.

**Kind.** Hostile tokens.

**What happens.** One token's million shards double a node's disk writes.

**How to avoid it.** Grant appends only on named topics.

**How it showed.** One token appended a byte to each of a million shards. From then on the region kept half of its `retain_bytes`, and wrote nearly three times as much to disk.

**The cause.** A trim has a stamp for each shard that has ever lost an entry. Each trim logged all of them, in a record that counts towards `retain_bytes`, and each store wrote them once more.

**The fix.** A lane logs only the shards that changed (`ExtendTrim`). So does a store, once a trim has over 256. The file that is written when a segment is deleted has only what has changed since the last whole one, until that is half of it.

**The tests.** `a_trim_logs_no_more_for_the_shards_that_lost_their_entries_long_ago`, `a_trim_of_many_shards_writes_only_what_changed_and_survives_a_restart`, `deleting_a_segment_writes_no_more_for_many_shards`, `files_of_trims_that_have_only_changes_survive_a_restart`, and mutants 586 and 783.

**The cost.** Two variants, in records and in the store's log, and a last field in the file of trims. They are written from version 5 on, so the fix needs a finalized upgrade.

**What is left.** With a million shards the region now kept 247 MiB of 256. But a node wrote 469 MB for 49 MB of appends, against 220 MB with 16 shards. That was before the file of trims was mended. The whole map is still in each checkpoint
(`open_bug_a_checkpoint_writes_no_more_for_many_shards`), though checkpoints never take over half of the log. It is there twice, as the store's trim and in the lane's state. A checkpoint that named the file of trims would pass that test and save only half,
and recovery would then rest on a second file. So we did not build that. The fix is the first step of [BUG-361's](bug-361-a-full-lane-state-stalls-the-region.md#what-is-left). Any token's flood of entries still expires others' through
`retain_bytes`, as SECURITY.md says.

**Review.** An independent review saw the test fail under mutant 586. It tried nothing else.

**A second review.** An independent review added `files_of_trims_survive_a_power_cut_at_any_moment`, which begins at version 4 and cuts the power at each change to the disk. It passed, and mutant 783 is caught.
In 268 seeds of a one-off build that wrote most files of trims as changes, each such file gave back exactly its trims.
