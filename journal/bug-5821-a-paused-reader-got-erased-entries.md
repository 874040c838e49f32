# BUG-5821: a paused reader got erased entries

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of the fix of [BUG-5101](bug-5101-a-member-gets-erased-entries-from-read-ahead.md) stopped a follower's process, appended and erased entries, and woke it. It gave them all.

**Cause.** A lease began when a page was taken from its socket, however long it had lain there.

**Fix.** A client whose ping is late knows that it was paused. For the next second no page begins a lease, and a renewal from before the pause does not count.

**What is left.** A pause of under about a second may pass between two pings. A page that is slow on its link counts from its arrival too. A client has no clock in common with the node, by which to date it.

**Cost.** Readers renew their leases for a second after a pause.

**Test.** `a_reader_that_wakes_from_a_pause_gives_nothing_that_was_erased_meanwhile` in [`erasure.rs`](../testing/sim/tests/sim/erasure.rs), and [`sdk/a_paused_reader_gets_erased_entries.py`](../testing/reproductions/sdk/a_paused_reader_gets_erased_entries.py).
