# BUG-6124: a quota doubles and drops sarama's records

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of BUG-5220's fix had twenty of sarama's producers offer four times their token's quota. Of 7,000 records, 1,055 were stored twice and 388 failed for good. No release had it.

**Cause.** A connection borrowed against the whole quota, and repaid at its share. So a stored batch's answer was held past the client's timeout, and the batch was sent again.
And once others held the token's credit, a connection that owed nothing was closed at each attempt, until its retries were spent. The fix had been tried only with one connection for each token.

**Fix.** An answer is held for at most 9 s. It then asks for a pause until the token's loans are repaid, as Kafka's does, and its own loan keeps its place in the queue. A connection's first five loans are refused only once the token is 300 s behind.

**With other features.** As for BUG-5220.

**Cost.** Many connections can take a token 300 s ahead through Kafka's port, and its HTTP appends get 429 while it is over 30 s ahead. A client that ignores the pause is closed now and then, which costs it a retry.

**Test.** `test_an_answer_that_would_outlast_a_clients_patience_asks_for_a_pause_instead`, and [`access/a_quota_doubles_and_drops_saramas_records.py`](../testing/reproductions/access/a_quota_doubles_and_drops_saramas_records.py).
