# BUG-341: a raised count of shards broke guards and a key's order

2027-01-02. Severity: critical. Status: fixed in part, from protocol version 5.

**How it showed.** Two regions created one topic with 4 and 12 shards in a split. Two withdrawals guarded on `shard_for` then left a balance of -100, and a group committed "cancelled" before "created".

**Cause.** A key's shard was its hash modulo the topic's count, and the larger count won. So keys moved, at a different moment for each client. BUG-223 mended only one case of this.

**Fix.** No key moves (K1). The larger count still wins, but it only adds shards: each region goes on placing keys by the count that it had. Guards see only their own region's entries, so
they always meet. Three things follow from that.

- Regions cannot agree in a split, so a key can have one shard in each. Those are a multiple of the counts' greatest common divisor apart, and the definition carries that number. A group gives
  such shards to one member, which delivers nothing until it has them all (G6). While a topic is unsettled, a member looks it up again before it delivers anything that follows a new admission.
- A `Topic` from another region's lookup is replaced by this region's before an append. A conditional entry that is given another region's shard for its key is refused.
- The catalogue keeps every region's count, so that a restore from one region's bucket moves no other's keys.

Keys that 0.3.0 has moved stay where they are, since moving them back would hide their history from a reader of `shard_for`. BUG-223's second shard is kept for those topics alone. After
the upgrade is finalized, each region logs the count that it had first, which the others' groups need.

Refusing keys until a topic is settled was rejected: it would stop every new topic in a split, though nearly all have one count.

**Tests.** `testing/sim/tests/shard_counts.rs`, whose seeds give three regions random counts, and mutants 541 and 760 to 763. Every random seed also checks K1.

**Cost.** Only topics with rival counts pay, but for the lookups of an unsettled topic's members, which wait while the epoch lane fails over.

- At most as many members have work as that divisor. A member may get `Replaced` once, as the shards are regrouped.
- `shard_for` has only this region's entries of a key, for good. `shards_for` has all.
- `try_submit` refuses an unsettled topic from another region's lookup, until its client has looked that up.
- At version 5, a definition, a listing and the catalogue each gain a field.

**What is left.**

- Version 4 cannot store a region's count, so a raise moves keys until the upgrade is finalized (`open_bug_before_an_upgrade_is_finalized_a_raised_count_moves_no_key`).
- An SDK of 0.3.0 places keys by the larger count. Its guards on a topic still meet, but not those on `shard_for`. Its members know nothing of G6, and would keep undoing newer members' plans.
- A reader of `shard_for` alone misses other regions' entries (`open_bug_a_keys_shard_has_its_entries_from_every_region`). No shard can have them all: regions place entries in a split, and an entry's shards never change.
  Nor can the read be refused, since it is the same as that of any reader of one shard. A guard that rests on it is refused.
- `tag_on` can name the shard from another region's lookup, or from one before the key moved (`open_bug_a_guard_holds_though_its_tag_names_another_regions_shard`). Nothing says which key chose that shard.

**Review.** An independent review overdrew an account by reading only `shard_for` ([BUG-620](bug-620-a-guard-rested-on-part-of-a-keys-shards.md)), and made guards miss each other in three more ways
([BUG-621](bug-621-guards-on-a-chosen-shard-missed-each-other.md)). A restore gave tagged entries a second shard ([BUG-622](bug-622-a-restore-gave-tagged-entries-a-second-shard.md)). All three are fixed, the first two at version 4 too.
A group kept each key's order beside an added region with a count of its own, and after an overrule of the epoch lane. No SDK of 0.3.0 was run. The simulator again encodes answers at version 4 as well.
