# BUG-5005: a bucket in use is named for deletion

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of erasure moved one of two regions out of a bucket that they shared. `erase` called it "the former bucket", and the manual said to delete such a one. That took the other region's only copy of some entries.
Spelling out `{region}` had the same result, with no move at all.

**Cause.** A lane records the text of each setting that it leaves. `status` printed those texts, and compared them with nothing.

**Fix.** `status` resolves each against every living region's present bucket. It fills in `{region}`, drops an endpoint and other options, tidies the path, and follows links that its own machine has.
A place is "former" only if every living region has answered, and none uploads at or below it. Otherwise the line says to keep it, and names the folders that are in use.

Leaving such a place out was rejected: the region's old objects are still there, erased bytes and all. So is a restored cluster's source, if it was restored into the same bucket. That was named for deletion too.

**With other events.** A region that is down, or that the cluster file lacks, makes every line say "keep it". Retired regions do not count. Nothing stored changes, so raises, growth, overrules and quotas play no part.

**What is left.** Two mounts of one folder look like two places, and another cluster's use is unknown. The manual says so.

**Cost.** A region's report has the name of its folder.

**Test.** `a_bucket_that_another_region_still_uses_is_not_called_former` in [`erasure.rs`](../testing/sim/tests/sim/erasure.rs), a unit test in `status/former_buckets.rs`, and [`keeping/a_bucket_in_use_is_named_for_deletion.py`](../testing/reproductions/keeping/a_bucket_in_use_is_named_for_deletion.py).
