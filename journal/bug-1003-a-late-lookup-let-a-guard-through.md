# BUG-1003: a late answer to an old lookup let a guard through

2027-01-02. Severity: medium. Status: fixed.

**How it showed.** In an independent review, in the simulator. A guard on one of a key's shards was appended, though its own lookup had found rival counts.

**Cause.** The append looked its topics up, and then judged by what the client remembered. Every answer replaces that, so one to an older lookup could come in between.

**Fix.** The append also judges by each answer that it got itself.

**Test.** `a_late_answer_to_an_old_lookup_lets_no_guard_through`, in `testing/sim/tests/sim/shard_counts.rs`. Mutant 1210.

**Cost.** None.

**Review.** The seeds of [BUG-1002](bug-1002-a-guard-was-met-only-on-another-topic.md)'s review also delayed and reordered lookups, and the fix held. Mutant 1210 is caught.
