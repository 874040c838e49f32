# BUG-5900: a keyed batch is told "not appended" of entries that are in the log

2027-01-10. Severity: high. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** When the repeat of a keyed `append_batch` fails, Rust's error can say "not appended", though the first call stored the entries.

**How to avoid it.** Treat every failure of a keyed batch as an unknown outcome.

**How it showed.** An independent test of the Rust SDK and the Python package showed it on real processes. The script's first lines give the promise and the cause.

**Test.** [`sdk/a_keyed_batch_is_told_not_appended.py`](../testing/reproductions/sdk/a_keyed_batch_is_told_not_appended.py), listed as `open`.
