# BUG-5211: a reader from oldest skips after it has caught up

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of the SDKs read an empty topic from `oldest` to its end. Five entries were appended and trimmed, and on `resume` the reader gave only the sixth, with no error.

**Cause.** A reader went on seeking its start until it had given an entry, even after its end, and so was opened again from `oldest`.

**Fix.** A reader that reaches its end has found its place, and goes on from its bookmark.

**With other features.** Trims, erasures and retention after that end are all reported as "trimmed". What it had learned of holes in an added or restored region is kept. Nothing else bears on it.

**Cost.** None.

**Test.** `oldest::a_reader_that_has_reached_its_end_with_no_entry_is_told_of_a_later_trim`, and [`sdk/a_reader_from_oldest_skips_after_it_has_caught_up.py`](../testing/reproductions/sdk/a_reader_from_oldest_skips_after_it_has_caught_up.py).
