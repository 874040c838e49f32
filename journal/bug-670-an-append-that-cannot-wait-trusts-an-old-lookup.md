# BUG-670: an append that cannot wait trusted an old lookup

2027-01-02. Severity: high. Status: fixed.

**How it showed.** In a review of [BUG-620](bug-620-a-guard-rested-on-part-of-a-keys-shards.md)'s fix, two regions created a topic with 4 and 12 shards in a split, and an account moved between them. Its program read only `shard_for`, and withdrew with `try_submit_if`. 100 was spent twice.

**Cause.** The other conditional appends look an unsettled topic up first, and are then refused. This call cannot wait, so it judged by the client's last lookup, which knew of one count.

**Fix.** One rule for every conditional append (K2). If some count that another region may yet give the topic would refuse it, no earlier lookup will do. One function says so, by running the same check with the worst count.
A call that can wait then looks the topic up, and `try_submit_if` is refused with `Unsettled`.

The lane cannot enforce this. An append does not say which shards its writer read, and a lane hears of a count only after the region has admitted it.

**Tests.** `an_append_that_cannot_wait_does_not_overdraw_an_account_that_has_moved` and `an_append_that_cannot_wait_is_refused_only_for_a_guard_on_part_of_an_unsettled_topic`, in `testing/sim/tests/sim/shard_counts.rs`. Mutant 870.

**Cost.** Until its client has seen a topic settled, `try_submit_if` is refused a guard on part of it, and a chosen shard that is not its key's and its tags' own. That lasts through a split in which the topic was created. `submit_if` works then, and so does a guard on the whole topic.

**Review.** An independent review traced every conditional append of Rust, Python, HTTP, the command line and state machines to this rule. It held for a client that had seen the topic settled before a region was added with another count. A late answer got round it ([BUG-1003](bug-1003-a-late-lookup-let-a-guard-through.md)).
