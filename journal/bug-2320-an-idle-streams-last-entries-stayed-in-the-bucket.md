# BUG-2320: retention left an idle stream's last entries in the bucket

2027-01-08. Severity: low (late). Status: fixed.

**How it showed.** In the simulator, with an age of 1 s, a stream's last records were still untrimmed after 20 s.

**Cause.** A trim may not pass the record that closes its epoch, since another region may lack the next. In an object, that record shares a bundle with the entries before it and the records after. An idle region's horizon never moves past the bundle.

**Fix.** An upload keeps that record out of every bundle, as compaction already did. An object from before this keeps its last entries until the region next has an append.

**A wrong guess.** c43d3be0 let a scan take a bundle that every region had admitted. But an idle region admits no further either, and that change's test passed without it. It is undone.

**Tests.** `a_trim_can_end_where_an_objects_last_entries_are_closed`, and `retention_by_age_takes_an_idle_streams_last_entries_from_the_bucket`, which failed under salt 5. Mutant 2320.
