# BUG-1885: a second forced move in one split can hide what the first repeated

2027-01-08. Severity: medium. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** A group is moved by force twice while its first home is cut off. If that home did only entries that were also done before the second move, `status` names none of them.

**How to avoid it.** Use `--force` once in an outage. Between regions that reach each other, move the group without it.

**The cause.** A group keeps one place from which repeats count, `Terms::taken_at`. It needs one for each region that it was forced away from.

**The test.** `open_bug_what_two_forced_moves_in_one_split_repeated_is_named`.
