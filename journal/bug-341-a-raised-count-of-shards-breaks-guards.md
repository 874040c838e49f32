# BUG-341: a raised count of shards breaks guards and a key's order

2027-01-02. Severity: critical. Status: **open**. No fix has been tried.

**How it showed.** Two regions created one topic with 4 and 12 shards in a split. Two withdrawals guarded on `shard_for` then left a balance of -100, and a group committed "cancelled" before "created".

**Cause.** The larger count wins, which moves keys. One key's tagged and untagged entries then have different home shards for ever (`conditions.rs`, `places.rs`). BUG-223 mended only one case of this.

**Test.** `testing/open_bugs/bug_341.py`.

**What to try.** Never move a key.
