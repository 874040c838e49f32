# BUG-312: a topic that was made `forever` in a split lost its entries at the heal

2027-01-02. Severity: high (lost data). Status: fixed. The tests are in `testing/sim/tests/sim/retention_changes.rs`.

**How it showed.** Entries expired in a split, which kept them. The topic was then made `forever`, or given an age beside `retain_bytes`. At the heal they were deleted.

**The cause.** A lane's horizon only rose, until the region's settings changed. Scripts then showed four more ways to delete on an old decision: a lane that missed the new horizons,
old horizons that arrived late, a scan that was asked for before the change, and a change on the *other* side of the split. There, the region's word that it had the entries
overtook its log, which had the change.

**The fix.** One rule, T9, in `retention/policy.rs`. A head keeps only the newest horizons, and checks each trim and cutoff against them as it writes it. They are a lease of 2 s,
counted on the head's own clock from before they were made, and they say how much was shipped then. The epoch lane counts entries as shipped only once it has since read
every other region's topics, and commits how far that is (`epoch/remote_topics.rs`). It may ask a region how far to read, so a disk that is too full to copy the log can still be freed.

We first waited only for the topics that a region had logged before it admitted the entry. Seed 1142 showed that a third region can have the entry before it makes the change.

**The tests.** `a_topic_that_is_made_forever_in_a_split_keeps_what_it_then_had`, `a_topic_that_is_given_an_age_in_a_split_is_safe_from_retain_bytes`,
`a_lane_that_misses_the_news_of_a_longer_retention_keeps_what_a_split_held_back`, `late_horizons_of_an_old_retention_take_nothing`,
`a_scan_that_began_under_an_old_retention_takes_nothing`, `a_topic_that_the_other_side_of_a_split_made_forever_keeps_its_entries`, 
`a_change_in_a_third_region_keeps_what_a_split_held_back`, and mutant 512.

**The cost.** Retention stops while the epoch lane is not serving, and with other regions it follows shipping by a round trip more. The epoch lane commits up to ten more small records a second.
If every region is idle and one cannot be reached directly, the last entries stay until that changes. Version 5 adds fields to `Usage` and `Horizons`, and the messages `CatalogueQuery` and `Catalogued`.

**What is left.** Lanes commit independently, so entries that had expired and reached every region before a change can still go in the 2 s after it is committed, so it is answered only then (BUG-500).
A lane that has trimmed admissions also goes on to trim the remote entries that they placed. At version 4 the lease counts from the arrival of the horizons.

**Review.** An independent review lost entries just after a change was answered ([BUG-500](bug-500-entries-went-after-a-longer-retention-was-acknowledged.md)), and found that the wait for other regions' topics
could keep a disk full ([BUG-502](bug-502-a-full-disk-waited-for-a-topic-that-it-could-not-copy.md)). The fix held when a split healed 50 ms after the change, with the lane's horizons lost.
