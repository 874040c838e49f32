# BUG-2761: thousands of new cursors kept dropping out of their subscription

2027-01-08. Severity: medium. Status: fixed. It was in no release.

**How it showed.** In [a sweep](512-a-sweep-of-readers.md), 300 tails of 32 quiet shards began together on a node that was short of cores. Their entries were 5 s late after 6 s, and getting later.

**Cause.** Each of their 12,600 cursors reads for itself until it has joined, and so many reads delayed all of a client's requests. A cursor that had waited 400 ms gave up joining.
And the request that opens the subscription's window came late, so the node dropped those that had joined. Both went back to reading for themselves.

**Fix.** Only a cursor that has joined leaves because it is kept waiting. The window is at least 2 KiB for each member.

**Tests.** `tails_join_though_their_own_reads_are_slow` and `many_tails_stay_subscribed_while_their_clients_requests_are_late`. One mutant 2761 fails the second. The first passes without its half of the fix, so `a_cursor_does_not_give_up_joining_while_its_own_read_is_slow` guards that half, and catches the other.
