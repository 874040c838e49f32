# BUG-3745: remote entries that nobody could read pushed out the log

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** In an independent test of retention, one of far's lanes was down while another took 12 MB. East copied those and could not admit them. With `retain_bytes` of 8 MiB, it deleted all 100 of its own entries. Far was then retired, and east's log stayed empty.

**The cause.** A copy counted towards `retain_bytes` as soon as it was stored, unless its origin was already retired.

**The fix.** It counts only once it is admitted.

**The cost.** A disk holds such copies on top of `retain_bytes`. Their origin's [share](23-room-for-the-others.md) bounds them.

**The tests.** `remote_entries_that_cannot_be_admitted_push_nothing_out`, and `unreadable_remote_entries_push_out_the_log.py`. Mutant 3745.
