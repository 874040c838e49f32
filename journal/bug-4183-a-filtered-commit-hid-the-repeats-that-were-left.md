# BUG-4183: a filtered commit hid the repeats that were left

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** A moved Kafka group committed once with `client.id=_group.NAME`. A consumer without that id then got the records that the group had committed in its old region, with no error.

**Cause.** The commit's offset is its own region's, so `OffsetFetch` did not count repeats, though the commit's bookmark still covered later records.

**Fix.** Such a bookmark holds what it has from the earlier commit as `delivered` stamps, which no other commit has. For those, a consumer that minds repeats gets its place by the bookmark, or is refused. See [649](649-breaking-the-fixes-of-offsets-and-groups.md).

**Test.** `test_a_filtered_members_commit_lets_no_other_consumer_repeat_records`.
