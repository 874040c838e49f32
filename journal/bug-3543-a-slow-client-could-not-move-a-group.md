# BUG-3543: a slow client could not move or reset a group

2027-01-09. Severity: medium. Status: **fixed**.

**How it showed.** `group move` timed out four times on a busy cluster. A script repeats that with answers that take 300 ms.

**Cause.** The plan needs a lease of 2 s. The call took one, and then loaded the whole log again. A move never took another.

**Fix.** Both calls keep the log open, and read back a new record just before each attempt.

**Cost.** None.

**Test.** `a_slow_client_moves_and_resets_a_group`.
