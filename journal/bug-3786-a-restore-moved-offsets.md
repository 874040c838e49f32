# BUG-3786: a restore moved the offsets of entries before trimmed ones

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** In an independent test of restores, east trimmed its own 20 entries of a shard, which came last in far's order. After a restore from east's bucket, far's own had moved from offset 0 to 20, and its Kafka group repeated ten.

**Cause.** Erased entries count as coming first. A trim puts a hold on those that do not, but only by its own region's order, and a restore gave every region the source's holds.
It also took the newest ones, so a hold that ended after the restored point was gone.

**Fix.** A restored cluster of several regions holds every trimmed entry that its backup still has. The shard's next trim ends the holds that it does not need.

**Cost.** Until then, a node that copies those records from the bucket does not compact them.

**Test.** `a_restore_moves_no_offset_of_an_entry_that_comes_before_trimmed_ones`. Mutant 3786.
