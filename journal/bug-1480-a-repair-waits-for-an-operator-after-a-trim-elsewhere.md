# BUG-1480: a repair waits for an operator if the other regions have trimmed a shard

2027-01-03. Severity: medium (outage). Status: open.

**Kind.** Outages and stalls.

**What happens.** If a bucket loses the only copy of some entries, and the other regions have trimmed one of their shards, the lane's other shards cannot be read there either, though those regions have them. `status` says so.

**How to avoid it.** Put the objects back, or run `sennit admin accept-loss`, which repairs the other shards.

**How it showed.** The case of [BUG-335](bug-335-an-emptied-bucket-is-not-refilled-past-a-trim.md) was run again on real processes. Far had trimmed shard 1, and east's bucket lost two objects with entries of shards 0 and 1.
After 90 s east still gave none of shard 0's 100 entries, though far had them all. `status` named the records, and advised `sennit admin accept-loss`.

**The cause.** A repair replaces whole records, for all of a lane's shards. Far's copy has tombstones for shard 1, which would hide the lost objects if those came back.

**The attempt.** The first fix of BUG-335 took such a copy by itself after 30 s. That lost entries ([BUG-640](bug-640-a-trimmed-copy-hid-a-lost-object.md)), so it now waits for an operator.
A fix would keep the copy beside the loss, and serve only its whole shards. That has not been built.

**The test.** `open_bug_a_shard_that_another_region_has_whole_is_repaired_without_an_operator`. Nothing of shard 0 is lost: `a_shard_that_another_region_has_trimmed_does_not_keep_the_others_from_being_repaired` has it all once the loss is accepted.
