# BUG-5902: two callers of `process` on one Python member lose and double entries

2027-01-10. Severity: high. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** If two tasks or threads call `process` on one Python member, one entry's result is stored twice and another's never.

**How to avoid it.** Give each task a member of its own.

**How it showed.** An independent test of the Rust SDK and the Python package showed it on real processes. The script's first lines give the promise and the cause.

**Test.** [`sdk/two_tasks_on_one_member_lose_and_double_entries.py`](../testing/reproductions/sdk/two_tasks_on_one_member_lose_and_double_entries.py), listed as `open`.
