# BUG-5912: a signal handler's bookmark or commit skips an entry

2027-01-10. Severity: high. Status: **fixed**.

**How it showed.** An independent test of BUG-5905's fix had a Python service wait in `for entry in reader`. Its handler of SIGTERM appended an entry, and then stored the bookmark or committed. An entry that had come since the signal was covered, though the loop never got it. No release had this bug.

**Cause.** That fix had a handler's call poll whatever call its thread was interrupted in. An interrupted read then ended inside the handler, counted its entries as given, and freed the member's lock. They were put back only once the handler had raised.

**Fix.** A read stands still while a handler runs (`Threads::read` in `python/src/task.rs`). That goes for a reader's, a member's, that of `process`, and a snapshot's. A handler that needs the same member or reader is refused at once with `RuntimeError`, as in 0.7.0. Nothing changes between the client and the cluster, so raises, trims, erasures, growth, restores, overrules, new regions and quotas are as before.

**What a second test found.** A signal that came while a large batch was being made ran its handler as the native call returned, when the entries counted as given. So now they count only once the package's own call has returned.
A handler that runs just after that still covers them, as it would at any point in the caller's loop.

**What was considered.** Polling only a state machine's calls. But an interrupted append can hold a place in its session's queue (BUG-5901), and a handler's append to that shard would wait behind it for ever.

**Cost.** A handler cannot commit the member that its thread is reading from. It must raise, and the commit follows the loop.

**Test.** `test_sharing.py`, and [`sdk/a_signal_handlers_bookmark_skips_an_entry.py`](../testing/reproductions/sdk/a_signal_handlers_bookmark_skips_an_entry.py), with and without `member`.
