# BUG-3001: a resumed reader skipped the entries before a raise

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of the SDK resumed a reader of a raised topic, and got 101 of 200 entries with no error. A state machine that called `follow` beside `update` paid an account twice.

**Cause.** A bookmark moves past a raise once every earlier entry has been given, and it took an empty buffer for proof of that. `resume` empties the buffer, and so does the reopening after a retryable error or a possible fork.

**Fix.** Each raise that the merge passes records the last entry that was then waiting. The bookmark moves past the raise only once it has that entry. All those paths share this one rule.

**Test.** `a_reader_that_is_resumed_before_a_raise_skips_nothing`.
