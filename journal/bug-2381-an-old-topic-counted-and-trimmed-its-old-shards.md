# BUG-2381: a `Topic` from before a raise counted and trimmed only its old shards

2027-01-08. Severity: medium. Status: fixed.

**How it showed.** `topic_size` gave 41 of 50 entries.

**Cause.** It took the count of shards from its argument. Trims took it from the client's last lookup, which an idle client may not have repeated.

**Fix.** Whatever lists a whole topic's shards, to count or trim them, looks the topic up first.

**Test.** `a_client_that_has_not_heard_of_a_raise_counts_and_trims_the_new_shards`.
