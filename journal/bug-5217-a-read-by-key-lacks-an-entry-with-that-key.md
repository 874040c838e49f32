# BUG-5217: a read by key lacks an entry with that key

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** An entry that goes to a second topic by another key is missing from a read there by its own key.

**How to avoid it.** Read that topic by the key that placed the entry.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Why it is left.** Each remedy breaks the documented use, `key=ann&key_on=audit:17`. A refusal would leave Go and Java no way to name another topic's key, since an entry's first key there is always its own.
To write the entry to its own key's shard of that topic too would give Kafka's consumers of the topic a second copy. The choice needs a way to send an entry by keys with none of its own.

**Test.** [`sdk/a_read_by_key_lacks_an_entry_with_that_key.py`](../testing/reproductions/sdk/a_read_by_key_lacks_an_entry_with_that_key.py), listed as `open`.
