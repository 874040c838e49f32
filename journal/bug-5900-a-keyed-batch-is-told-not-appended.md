# BUG-5900: a keyed batch is told "not appended" of entries that are in the log

2027-01-10. Severity: high. Status: **fixed**.

**How it showed.** An independent test of the Rust SDK and the Python package stored a batch under a key, and repeated it in an outage, or in another region. The repeat failed with "entry 1: not appended", and `is_definite()` was true. A caller that believed that would pay twice.

**Cause.** `append_batch` handed on the attempt's own `AppendError`. Only HTTP's gateway turned it into a keyed error.

**Fix.** Under a key, every refusal but a reused key becomes `Unknown::AttemptRefused`. `is_retryable` and `refusal` still speak of the attempt, so a loop that retries by them works as before. Giving `BatchError` a `KeyedError` would have broken every caller, with or without a key. Only the error changes, so raises, trims, erasures, growth, restores and quotas are as they were.

**Cost.** A `match` that lists every `Unknown` needs one more arm.

**Test.** `the_failed_repeat_of_a_keyed_batch_has_an_unknown_outcome` in the processes' tests, and [`sdk/a_keyed_batch_is_told_not_appended.py`](../testing/reproductions/sdk/a_keyed_batch_is_told_not_appended.py).
