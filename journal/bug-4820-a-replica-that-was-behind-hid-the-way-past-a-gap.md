# BUG-4820: a replica that was behind hid the entries after a gap

2027-01-10. Severity: medium. Status: **fixed**.

A reader that meets a gap searches for the next entry, to name it in its error. The search asked for an answer at once, which any replica gives, and took that replica's end for the stream's. If the replica had yet to catch up, the error had no stamp. A program that then read from the end, as the manual says, skipped intact entries.
Seed 104200009 of the family `overrules` found it ([760](760-seeds-that-overrule-lanes-as-they-split.md)). It showed as a broken guard, but the guard held: its writer had skipped the entry before.

The search now needs the stamp of the gap's mark, so a replica that has not caught up turns away a read beyond its own end. It believes an end only after one more read.

A loss that has no mark, and the lanes to which a shard has since moved, are still searched as before. So is a follower that lags and does not know it.

The test is `overruled_lanes::a_replica_that_is_behind_does_not_hide_the_entries_after_a_gap`, with mutant 4820.
