# BUG-1400: a read that a node had turned away waited for up to a second

2027-01-03. Severity: low (late). Status: fixed.

**How it showed.** The fix of [BUG-350](bug-350-torn-disk-snapshots-are-called-healthy.md) changed the simulator's timing. `moving_lanes_delays_remote_entries_by_one_round_trip` then saw a delivery take 916 ms, of which 800 were a reader's silence.

**Cause.** A client does not repeat a read while its node has lately sent large pages for earlier ones, since the answer may be queued behind them. That rule also held a read which the node had already turned away, as a new member does just after a move.

**Fix.** Such a read goes to the next replica at once.

**Test.** `a_read_that_is_turned_away_does_not_wait_behind_that_nodes_other_pages` in `testing/sim/tests/sim/limits.rs`, and planted bug 1600.

**Cost.** None.
