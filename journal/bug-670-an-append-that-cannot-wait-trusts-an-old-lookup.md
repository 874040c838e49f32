# BUG-670: an append that cannot wait trusts an old lookup

2027-01-02. Severity: high. Status: **open**. No fix has been tried.

**How it showed.** In a review of [BUG-620](bug-620-a-guard-rested-on-part-of-a-keys-shards.md)'s fix, two regions created a topic with 4 and 12 shards in a split, and an account moved between them. Its program read only `shard_for`, and withdrew with `try_submit_if`. 100 was spent twice.

**Cause.** The other conditional appends look an unsettled topic up first, and are then refused. This call cannot wait, so it judges by the client's last lookup, which knew of one count. Only the Rust SDK has it.

**Test.** `open_bug_an_append_that_cannot_wait_does_not_overdraw_an_account_that_has_moved` in `testing/sim/tests/shard_counts.rs`.

**What to try.** Refusing the call whenever the others would look up is simple, but it would refuse it on every topic that is created in a split, until the heal. Better to hold the append in the client until a lookup has answered.
