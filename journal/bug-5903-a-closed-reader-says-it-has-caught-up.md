# BUG-5903: a closed Python reader says that it has caught up

2027-01-10. Severity: medium. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** `resume()` on a closed Python reader succeeds, and the read is then empty.

**How to avoid it.** Do not use a reader after its `with` block.

**How it showed.** An independent test of the Rust SDK and the Python package showed it on real processes. The script's first lines give the promise and the cause.

**Test.** [`sdk/a_closed_reader_says_that_it_has_caught_up.py`](../testing/reproductions/sdk/a_closed_reader_says_that_it_has_caught_up.py), listed as `open`.
