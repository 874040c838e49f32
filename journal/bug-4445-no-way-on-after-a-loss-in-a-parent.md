# BUG-4445: after a loss in a parent, a reader was sent past all of the child's entries

2027-01-10. Severity: high. Status: **fixed**.

A reader that meets lost records is told of the next intact entry, or else to read from the end. The search looked only in the damaged stream.
If the shard had since moved to a child, it found nothing. An operator who followed the manual, and a group by itself, then skipped every entry of the child. No release had splits.

The search now goes on in each later lane of the reader's shards. A loss in the parent from after the shards had left no longer fails their reader either.

The test is `handover::a_reader_that_meets_a_gap_in_the_parent_is_told_of_the_childs_first_entry`. That of the second change is `a_loss_in_the_parent_after_the_split_fails_no_reader_of_a_shard_that_has_left`.
It covers a gap's mark. No test covers a replica's answer `Damaged`, since a replica still knows the shards of a record whose entries are spoiled.
