# BUG-3077: the migration guide skipped the next records of an empty partition

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** An independent test of consumers followed the guide with a partition whose records had all been deleted. The group never got the first five records that were then written to it.

**Cause.** MirrorMaker copies no commit for a partition of which it has copied no record, so a default consumer began at the end. Its defaults also leave out `connect-*` groups and refuse records over 1 MiB, and a name that Sennit refuses stops it.

**Fix.** The guide has a step that commits every partition, and its settings cover the other three.

**Cost.** One more command for each group.

**Test.** `test_mirror_maker_copies_records_configs_and_a_groups_place` runs the guide's own settings and command on all four cases.
