# BUG-1480: a repair waits for an operator if the other regions have trimmed a shard

2027-01-03. Severity: medium (outage). Status: fixed.

**How it showed.** The case of [BUG-335](bug-335-an-emptied-bucket-is-not-refilled-past-a-trim.md) was run again on real processes. Far had trimmed shard 1, and east's bucket lost two objects with entries of shards 0 and 1.
After 90 s east still gave none of shard 0's 100 entries, though far had them all. `status` named the records, and advised `sennit admin accept-loss`.

**The cause.** A repair replaces whole records, for all of a lane's shards. Far's copy has tombstones for shard 1, which would hide the lost objects if those came back.

**The attempt.** The first fix of BUG-335 took such a copy by itself after 30 s. That lost entries ([BUG-640](bug-640-a-trimmed-copy-hid-a-lost-object.md)).

**The fix.** The head keeps that copy [beside the loss](421-partial-copies.md), and readers get its whole shards from there. The trimmed shard's entries are still lost, so `status` goes on saying so.

**The tests.** `a_shard_that_another_region_has_whole_is_repaired_without_an_operator` and `partial_copies_serve_their_whole_shards_and_hide_no_loss`. Mutant 2323.
