# BUG-5822: a slow caller starved behind its read-ahead

2027-01-10. Severity: medium. Status: **fixed**.

**How it showed.** An independent test of the fix of [BUG-5101](bug-5101-a-member-gets-erased-entries-from-read-ahead.md) read slowly over a link of 1 MB/s, and got a tenth of what 0.7.0 gives. Over a round trip of 300 ms it got a third. No release had this.

**Cause.** Each renewal of the lease also asked for more pages, behind which its answer queued. And a distant reader's lease was shorter than its round trip.

**Fix.** A reader fetches nothing more while ready entries wait for their lease. A renewal lasts for its own round trip, between 125 and 250 ms, which a trim's wait of 375 ms still covers.

**Cost.** Beyond a round trip of 250 ms, a slow caller still stands for the difference in each.

**Test.** `a_slow_callers_renewals_fetch_nothing` in [`erasure.rs`](../testing/sim/tests/sim/erasure.rs), and [`sdk/a_slow_caller_starves_behind_its_own_read_ahead.py`](../testing/reproductions/sdk/a_slow_caller_starves_behind_its_own_read_ahead.py).
