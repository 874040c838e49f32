# BUG-2100: a deleted topic's entries had other topics' entries refused

2027-01-08. Severity: medium. Status: fixed. It was never released.

**How it showed.** By reading. A client puts all of one lane's entries in one batch, and a head refuses a batch whole. So while any task appended to a deleted topic, its neighbours were told that their own topics were deleted.

**Fix.** A client that has heard of the deletion refuses such an entry before it joins a batch. Until then, a mixed batch gets a refusal of its own, which is retryable.

**Test.** `an_entry_that_shares_a_batch_with_a_deleted_topics_is_appended`, with mutant 2100.
