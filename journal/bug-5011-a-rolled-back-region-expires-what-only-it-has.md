# BUG-5011: a rolled-back region expires what only it has

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** In an independent test of backups, a region was started from disk snapshots during a split, and took appends. At the heal it stopped, as it should, but its retention then deleted those entries, which no other region had.

**Cause.** `RemoteRegions::shipped` took the other region's word that it had admitted those epochs. It had admitted the lost history's epochs of the same numbers.

**Fix.** Until a region has been compared with this one (C6), only the records of it that are on the node's own disk count. A region that has stopped counts nothing as shipped.
Trims, erasures' purges and compaction go by the same vector. An overrule that stops the region is the same case. Raises, growth, restores, new regions and quotas do not bear on it.

**Cost.** A stopped region frees nothing until it serves again. One that starts during a split still trims what its own disks show to be shipped.

**Test.** `a_stopped_regions_retention_keeps_what_only_it_has`, and mutant 5011.
