# BUG-350: disk snapshots of different moments give a torn region that calls itself healthy

2027-01-02. Severity: critical. Status: **open**. No fix has been tried.

**How it showed.** After such a restore, a client that had seen a lost entry went on appending, and was not told.

**Cause.** A client keeps only its newest anchor (`machine/history.rs`), which is one lane's. Two histories are also told apart by only 16 random bits.

**Test.** `open_bug_a_client_that_has_seen_a_lost_entry_is_told_though_its_newest_entry_survived`.

**What to try.** Keep an anchor for each lane that a client has seen.
