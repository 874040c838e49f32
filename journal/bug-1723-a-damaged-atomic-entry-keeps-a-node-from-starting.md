# BUG-1723: a damaged atomic entry can keep a node from starting

2027-01-08. Severity: medium. Status: **fixed**.

**How it showed.** A node stopped while an atomic append was decided but unfinished, and its disk damaged the entries of that record. The node then refused to start, and said that the lane's state could not be read.
A random seed with `BitFlip`, `SilentCrash` and a surge of tags found it.

**The cause.** `LogReplay::commit` salvaged a committed record whose chunks were damaged, by keeping its header and changes. A change `DecideInPlace` takes its entry from those chunks.
Salvaging came with the fix of BUG-1500, so no release has this bug.

**The fix.** Dropping the decision is no fix: as head, the node would abort an append that was committed. A head now marks each record that can be salvaged, with the change `OutlineSum`, and does not mark one that decides in place.
The replica's log ends before such a record if it is damaged, and another replica supplies it. The test is `a_node_starts_though_the_entry_of_an_open_decision_is_damaged`. See journal/260.
