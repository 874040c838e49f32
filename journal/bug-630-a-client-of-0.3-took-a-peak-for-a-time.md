# BUG-630: a client of 0.3 took a record's peak for a time in the far future

2027-01-02. Severity: medium (outage). Status: fixed. It was never released.

**How it showed.** On real processes, the nodes' clocks were 400 s fast for a second and were then set right. An hour later by those clocks, with retention set, the command line of 0.3.0 could not read from a time a moment ago:
it failed as trimmed. It would have done so for good.

**Cause.** The fix of [BUG-346](bug-346-a-read-from-a-time-skipped-entries.md) keeps a peak in the high bits of every later record's time. Nodes sent those bits to clients that know nothing of them.
Such a client's `status` would also understate the lag of a region that does not answer.

**Fix.** On a connection of version 4, a node gives a page or a trimmed record the later of its time and its peak, which is what a search needs, and leaves the peak out of reports (`Response::remove_peaks`).
So a client of 0.3 now skips nothing either.

**Tests.** `a_client_of_version_4_is_told_a_real_time_for_a_trimmed_record` and `a_client_of_version_4_skips_nothing_though_it_is_told_no_peak`. Mutant 830.
No test covers the node's call of it, since none can step a real node's clock. The case above was run again by hand, and the read succeeded.

**Cost.** None.

**Review.** An independent review only read the fix. Two other answers still carry a peak, the end of a stream and a report's trims, but a client of 0.3.0 uses the time of neither.
