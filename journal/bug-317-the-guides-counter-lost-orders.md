# BUG-317: The guide's counter lost orders in a long outage

Date: 2027-01-02. Severity: critical. Status: fixed.

**How it showed.** `counter.py` counted 2,496 of 2,500 orders after five outages of 35 s, and the group had no lag.

**The cause.** The retryable error came from the worker's other reader. The guide said to discard the work and read on, but the member knew of no error. Its next commit covered both orders.

**The fix.** The guide's rule now has `rewind`. And a program that follows the old rule is safe too (G5): the client counts its timeouts and its appends' retryable failures. If that count has risen when a member
with uncommitted work is asked for more, the member goes back, and fails once with `Replaced`. An application that retries the failed call and then commits is not disturbed.

We considered having `commit_with` refuse to cover more than one read. That would catch an application's own exceptions too, but would break every program that gathers several reads into one result.

**The test.** `a_member_does_not_read_on_past_its_work_after_another_call_of_its_client_has_timed_out`, which failed before the fix. Mutant 517.
On real processes, the counter reached 2,500 through five outages of 35 s, both with the guide's old text and with its new. Through two such outages, the guide's billing workers and `sennit read --group`
each had all 2,000 orders, the ledger's balance matched its 900 answers, and the box office oversold no show.

**The cost.** A program that gathers several reads repeats them after an unrelated timeout of the same client, and makes no progress for as long as one comes between every two commits.

**What is left.** The member cannot know of an exception in the application's own code, or in another client. Those need `rewind`.

**Review.** An independent review ran two copies of the guide's Rust worker through an outage of 36 s: 3,000 invoices for 3,000 orders. The counter's reproduction was clean, and mutant 517 is caught.
A Python read that had been put back hid a timeout ([BUG-484](bug-484-a-put-back-read-hid-a-timeout.md)). An application's own exception cannot be told from a deliberate skip, so `rewind` stays the rule.
