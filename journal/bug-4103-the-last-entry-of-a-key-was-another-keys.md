# BUG-4103: the last entry of a key was another key's

2027-01-10. Severity: critical (a wrong answer). Status: **fixed**.

**How it showed.** `key=ann&last=1` gave another customer's entry, and so did a key that was never written.

**The cause.** A read by key is a read of the key's shards, and `last` counted all of their entries. The caller could not filter its way to the right one.

**The fix.** That start was first refused for a key. It now implies [the filter by key](811-reading-one-key.md), in `Session::read`, and so in every interface.

**The test.** `the_last_entries_of_a_key_are_never_another_keys`, and planted 4103.
