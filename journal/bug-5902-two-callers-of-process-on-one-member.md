# BUG-5902: two callers of `process` on one Python member lose and double entries

2027-01-10. Severity: high. Status: **fixed**.

**How it showed.** An independent test of the Rust SDK and the Python package called `process` on one member from two tasks, and from two threads. One order had two invoices, another had none, and the group had no lag.

**Cause.** The binding locked the member only while it read or committed. A commit covers all that the member has given, so each task's commit covered the other's entry. Rust's `&mut self` rules that out.

**Fix.** `process` marks the member for its whole call. Meanwhile another `process`, a read or a commit raises `RuntimeError`. `rewind` and `leave` still work, since they commit nothing. The mark is a native context manager, so Ctrl-C cannot leave it set. Nothing changes between the member and the cluster.

**Cost.** A handler can no longer commit by itself. It returns an `Output`.

**Test.** `test_sharing.py`, and [`sdk/two_tasks_on_one_member_lose_and_double_entries.py`](../testing/reproductions/sdk/two_tasks_on_one_member_lose_and_double_entries.py).
