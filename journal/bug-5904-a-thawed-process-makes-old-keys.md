# BUG-5904: a thawed process makes keys that are too old

2027-01-10. Severity: medium. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** After a freeze longer than `key_window`, a new idempotency key is "too old" on its first use.

**How to avoid it.** Read or append once after a freeze, before making a key.

**How it showed.** An independent test of the Rust SDK and the Python package showed it on real processes. The script's first lines give the promise and the cause.

**Test.** [`sdk/a_thawed_process_makes_keys_that_are_too_old.py`](../testing/reproductions/sdk/a_thawed_process_makes_keys_that_are_too_old.py), listed as `open`.
