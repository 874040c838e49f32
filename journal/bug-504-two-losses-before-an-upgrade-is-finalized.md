# BUG-504: two changes of retention can still lose entries until an upgrade is finalized

2027-01-02. Severity: medium (lost data). Status: open, at protocol version 4 only. Both are as in 0.3.0. The tests are in `testing/sim/tests/retention_changes.rs`.

**How it shows.** A topic is made `forever` on one side of a split, and the other side deletes its expired entries at the heal (BUG-312). Or a topic is given an age that another topic has,
the epoch lane moves, and its older entries go at once (BUG-313).

**The cause.** Version 4 has no message to ask another region for its topics, and no place in a lane's state for the time of a change. Finalizing does not bring back a time that was forgotten.

**Why it is open.** Waiting for the other region's log instead would stop retention on a full disk. Counting the age from each new head would stop it for a whole age at each move. Neither was tried.

**The way out.** Finalize the upgrade before changing a topic's retention.

**The tests.** `open_bug_before_an_upgrade_is_finalized_the_other_side_of_a_split_can_keep_a_topic` and `open_bug_before_an_upgrade_is_finalized_a_new_age_counts_from_the_change_after_a_failover`.
