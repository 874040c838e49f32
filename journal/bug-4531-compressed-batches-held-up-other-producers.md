# BUG-4531: a few compressed batches held up their token's other producers

2027-01-10. Severity: medium. Status: **fixed**.

**How it showed.** 24 producers each sent one batch that grew to 48 MB. Another producer of small records waited 5 to 15 s.

**Cause.** A token's connections share one SDK client. When its buffer had room again, the same connection got it each time, until its whole batch was in. And each step of the small request waited while every large one was decompressed.

**Fix.** Waiters for room take turns, and [a thread is shared by cost](781-fair-shares-by-cost.md).

**Test.** `test_shares.py`, and `a_cheap_connection_does_not_wait_for_each_costly_one_of_its_token`.
