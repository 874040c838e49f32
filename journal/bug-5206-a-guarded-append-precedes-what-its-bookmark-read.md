# BUG-5206: a guarded append precedes what its bookmark read

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of HTTP read a deposit in one region, and sent the withdrawal to another with that read's bookmark as its guard. That region had the withdrawal before the deposit, for good.

**Cause.** A guard used only the bookmark's place in its own region. Reads, trims and snapshots all follow their bookmark, and an append did not.

**Fix.** Before a conditional append is submitted, its client follows the bookmark's context, unless it already knows that its region has admitted all of it. The same goes for a joined bookmark that is further on some shard which the append does not guard.
If the wait times out, the append is refused with `NotYetHere`, which is retryable. `try_submit_if` cannot wait, and gives that at once.

**With other features.** A raise that the wait brings makes the guard stale, as any raise does. A bookmark from a history that a restore or an overrule lost is refused as such. The wait writes nothing, so a full disk or a quota matters only as it holds back the entries awaited.

**Cost.** A bookmark from the client's own reads costs a comparison. Another client's may cost a round trip in the region. In a split, a bookmark from the other side is refused until the heal.

**Test.** `guarded_keys::a_guarded_append_waits_for_what_its_bookmark_read_in_another_region`, and [`sdk/a_guarded_append_precedes_what_its_bookmark_read.py`](../testing/reproductions/sdk/a_guarded_append_precedes_what_its_bookmark_read.py).
