# BUG-5820: a polling reader got erased entries

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of the fix of [BUG-5101](bug-5101-a-member-gets-erased-entries-from-read-ahead.md) polled twice with `batch(timeout=0)`, erased the shard, and polled again. It got every erased entry.

**Cause.** A caller that never waits comes back after each renewal has run out. So that it would not starve, the second answer that it missed began a lease, however old that was.

**Fix.** No answer counts from later than it came. Once a caller has missed one, the client repeats the question in the background until the caller takes the answer, or for four times as long as the caller was away.

**Cost.** Such a caller has an empty poll before each batch that has waited. Meanwhile its client asks each stream 16 times a second.

**Test.** `a_caller_that_polls_and_never_waits_gets_entries_but_no_erased_one` in [`erasure.rs`](../testing/sim/tests/sim/erasure.rs), and [`sdk/a_polling_reader_gets_erased_entries.py`](../testing/reproductions/sdk/a_polling_reader_gets_erased_entries.py).
