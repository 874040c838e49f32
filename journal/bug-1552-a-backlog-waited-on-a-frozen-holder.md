# BUG-1552: a backlog waited for a member that was fetching it from a frozen node

2027-01-03. Severity: low (late). Status: fixed. It was never released.

**How it showed.** In an independent review of [BUG-1440](bug-1440-a-backlog-waited-on-holders-out-of-reach.md)'s fix, a lane's new member came back from a split first. Then the holders did, and one of them froze.
In 5 of 20 seeds the backlog took 2.6 to 4.5 s. Without that fix it took at most 1.2 s.

**Cause.** Once asked to fetch, the member never sent the receiver to a holder again, however long its own fetch stood still.

**Fix.** After half a second with no progress it does, and goes on fetching meanwhile. Those seeds now take at most 1.9 s.

**Test.** `a_backlog_does_not_wait_long_for_a_new_member_whose_own_source_is_frozen`. Mutant 1752 went with the mechanism: since 20c74fe8, no member fetches for a receiver.

**Cost.** A receiver may try once more a holder that it cannot reach.

**Review.** An independent review ran the test with 160 other seeds and a wider range of timings, and crashed the holder in a third of them. The backlog took at most 1.5 s. BUG-1440's test still passes, and mutant 1752 is caught.
