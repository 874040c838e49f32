# BUG-6120: a follower from oldest skips after it has caught up

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of the fixes followed an empty topic from `oldest`. While the follower was busy, five entries were appended and trimmed. It gave the sixth, with no error.

**Cause.** BUG-5211's fix ends the search for the start at a reader's end, and a follower has none.

**Fix.** A follower has found its place once it has come to the end of each stream, and holds no entry.

**With other features.** As for BUG-5211: trims, erasures and retention after that moment are reported as "trimmed".

**Cost.** None.

**Test.** `a_follower_that_has_caught_up_with_no_entry_is_told_of_a_later_trim`, and [`sdk/a_follower_from_oldest_skips_after_it_has_caught_up.py`](../testing/reproductions/sdk/a_follower_from_oldest_skips_after_it_has_caught_up.py).
