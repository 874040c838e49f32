# BUG-3324: a forced move rolled back Streams' state

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** In an independent test of Streams, 111 payments summed to 11. After `group move --force` and a heal, the old home's last changelog records landed behind the new home's, and the next restart restored them.

**Cause.** A forced claim outranked some of the old home's commits, but nothing outranked what it had produced. Two regions that began one program in a split had the same fault.

**Fix.** Changelog records and commits must fall together, or a commit would rest on state that nobody restores. So before the first member of Streams works after such a *seizure*, the coordinator logs its commits again, drops all others,
and records how much of each other region it has. Consumers that restore state get none of that region's later changelog records, until a member works there again. They are known by their client ids, and any other consumer gets every record.

A seizure now takes a term that no rival has, and that beats ordinary moves on the other side. So all of the winner's records outrank all of the losers'. Before, their commits could mix.

**Rejected.**

- Overruling at the move itself throws the old home's work away even if nothing runs in the new one before the heal.
- Leaving out only keys that both wrote needs all those keys in memory, and loses work if the new home stops between a changelog record and its commit.

**Cost.** The new home does again all that the old one did in the split. A restoring consumer's broker reads the groups' log as it begins, and before remote records. Creating a group while a region is out of reach takes half a second more.
A group's record has a new trailing field. That is kept for ever, since an independent test got the old state back by deleting the group.

**Test.** `testing/kafka/test_streams_state.py`.
