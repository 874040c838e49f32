# BUG-4103: the last entry of a key was another key's

2027-01-10. Severity: critical (a wrong answer). Status: **fixed**.

**How it showed.** `key=ann&last=1` gave another customer's entry, and so did a key that was never written.

**The cause.** A read by key is a read of the key's shards, and `last` counted all of their entries. The caller could not filter its way to the right one.

**The fix.** `Session::read` refuses that start if any of its sets is a key, so every interface does.

**What was not chosen.** The client could search backwards for the key. That may download a whole shard for a key that was never written, and would still miss a transfer that carries its other key.
The refusal can go once nodes filter by key.

**The test.** `the_last_entries_of_a_key_are_never_another_keys`, and planted 4103.
