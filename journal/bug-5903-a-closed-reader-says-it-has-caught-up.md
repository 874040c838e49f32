# BUG-5903: a closed Python reader says that it has caught up

2027-01-10. Severity: medium. Status: **fixed**.

**How it showed.** An independent test of the Rust SDK and the Python package read a balance in a `with` block, and later called `resume()`. The read ended at once, with no error, so the balance missed a withdrawal.

**Cause.** `resume` did nothing to a closed reader, and a closed reader gives the end.

**Fix.** It raises `ValueError`, as a closed file does, and says to read again from the bookmark. Opening it again would undo another thread's `close`. Rust has no closed reader.

**Test.** `test_sharing.py`, and [`sdk/a_closed_reader_says_that_it_has_caught_up.py`](../testing/reproductions/sdk/a_closed_reader_says_that_it_has_caught_up.py), which takes the refusal as right.
