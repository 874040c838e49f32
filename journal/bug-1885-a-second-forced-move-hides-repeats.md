# BUG-1885: a second forced move in one split can hide what the first repeated

2027-01-08. Severity: medium. Status: **fixed**.

**Kind.** Lost data and wrong answers.

**How it showed.** A group was moved by force twice while its first home was cut off. That home did only entries that were also done before the second move, and `status` named none of them.

**The cause.** A group kept one place from which repeats count, and each forced move replaced it.

**The fix.** It keeps a tree of its forced moves, and counts from where two regions' branches part ([journal 262](262-an-independent-check-of-groups.md)).

**The tests.** `what_two_forced_moves_in_one_split_repeated_is_named` and `what_forced_moves_on_both_sides_of_a_split_repeated_is_named`.
