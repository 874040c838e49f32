# BUG-4505: a gap overtook the earlier entries of other lanes

2027-01-10. Severity: high. Status: **fixed**.

A reader failed as soon as any of its cursors came to a gap. So it could fail before it had given another lane's earlier entries, and the stamp in its error then skipped them.
After a split, that other lane can hold a single shard's whole history. An emptied child's gap even seemed to begin at epoch 0, so its reader never gave the parent's entries. A seed of the family `overrules` found it ([760](760-seeds-that-overrule-lanes-as-they-split.md)).

A gap now begins no earlier than its cursor, and fails the reader only once the origin's other cursors have given all before it.
Other origins' entries, and records that every disk has lost, are not waited for. The error says that its stamp skips intact entries.

The test is `handover::a_gap_in_the_child_comes_after_the_parents_entries`, with mutant 4505.
