# BUG-4508: the stamp that leads past a gap skipped a whole bundle

2027-01-10. Severity: medium. Status: **fixed**.

A reader was told of the first entry beyond the record after a loss, because a lost record's clock is unknown. In a restored cluster that record is a bundle, so intact entries were skipped. A seed of the family `overrules` found it ([760](760-seeds-that-overrule-lanes-as-they-split.md)).

A gap's mark has a stamp that no lost entry is above, so the search now begins there.

The test is `overruled_lanes::a_reader_is_told_of_the_first_entry_after_a_gap_in_a_restored_cluster`, with mutant 4508.
