# BUG-4320: after a restore, a read of what remains could skip an entry that offsets still counted as kept

2027-01-10. Severity: low. Status: **fixed**.

**How it showed.** Seed 1007 of the family `lifetimes`, made to split its lanes. The reader gave 2 entries, at offsets 68 and 70, where `offsets()` said that 11 were kept from 63 on.
A backup had caught one lane's cutoff at epoch 692, and the other lanes' at 681.

**A wrong guess** was that the reader's `skip_expired` did it, with no split. But a manifest has no horizon. There were two causes, and both need a split, so no release had them.

- A reader begins a shard beyond the highest cutoff of all the lanes that have held it. A count lowered each lane's cutoff to that lane's newest entry of the shard, so a cutoff on a lane without any did not count.
- A reader passes the remote entries that a local stream's dropped records had admitted. The first offset allowed for that only in founding lanes.

**The fix.** A count lowers the highest cutoff to the newest entry of all the shard's lanes, and the first offset follows a child's trim too. So each offset from the first on is that of an entry which `remains` gives.
The entries that both leave out had expired in the source region.

**The tests** are in `uneven_backups.rs`, with two mutants. They also found [BUG-4500](bug-4500-oldest-passed-an-entry-that-had-lost-its-admission.md).
