# BUG-631: after a very fast clock, reads from a time fail until the true time has passed it

2027-01-02. Severity: medium (outage). Status: open.

**How it shows.** A lane's head has a clock that is a year fast, and is replaced or set right. Once retention has dropped its records, every read from a time that includes that lane fails as trimmed, for a year.
Until they are dropped, such a read begins with that head's entries. A clock that was ten minutes fast does the same for under half an hour.

**Cause.** The fix of [BUG-346](bug-346-a-read-from-a-time-skipped-entries.md). The dropped entries do have times later than the one asked for, and the lane's peak says so. Before that fix, the read passed over them in silence.

**Why it stays.** The headers of a head that was fast, followed by a right one, are just like those of a right one followed by a slow one. In the second case the reader has truly missed entries, and must be told.
The reader's own clock could judge between them, but the read would then skip entries with a later time, against promise 13. A refusal is the lesser harm.
A real fix would keep such times out of the log, as by a head that checks its clock against its members'. That has not been tried.

Until an upgrade from 0.3.0 is finalized there is no peak, so the lane's entries keep the fast time instead, and reads from a time fail in the same way.

**How to avoid it.** Keep the clocks synchronised. Afterwards, start from a stamp, a bookmark, the last N entries or the oldest.

**Test.** `open_bug_a_read_from_a_recent_time_works_once_a_year_fast_heads_entries_are_dropped`.
