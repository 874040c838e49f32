# BUG-341: a raised count of shards broke guards and a key's order

2027-01-02. Severity: critical. Status: **fixed**.

**How it showed.** Two regions created one topic with 4 and 12 shards in a split. Two withdrawals guarded on `shard_for` then left a balance of -100, and a group committed "cancelled" before "created".

**Cause.** A key's shard was its hash modulo the topic's count, and the larger count won. So keys moved, at a different moment for each client. BUG-223 mended only one case of this.

**Fix.** No key moves (K1). The larger count still wins, but it only adds shards: each region goes on placing keys by the count that it had. Guards see only their own region's entries, so
they always meet. Three things follow from that.

- Regions cannot agree in a split, so a key can have one shard in each. Those are a multiple of the counts' greatest common divisor apart, and the definition carries that number. A group gives
  such shards to one member, which delivers nothing until it has them all (G6). While a topic is unsettled, a member looks it up again before it delivers anything that follows a new admission.
- A `Topic` from another region's lookup is replaced by this region's before an append. A conditional entry that is given another region's shard for its key is refused.
- The catalogue keeps every region's count, so that a restore from one region's bucket moves no other's keys.

Keys that 0.3.0 has moved stay where they are, since moving them back would hide their history from a reader of `shard_for`. BUG-223's second shard is kept for those topics alone. Each
upgraded region logs the count that it had first, which the others' guards and groups need.

Three more routes were closed later.

- **Before an upgrade is finalized,** no key moves either. A definition is encoded with its length, and 0.3.0 passes over what follows its fields. The divisor and the regions' counts are kept there. A replica that runs 0.3.0 drops
  them, so each head logs them again until one has done so at version 5. This also lets the region with the larger count refuse a guard on part of a key's shards, which it could not at version 4.
- **`tag_on`** is refused on such a topic unless its name is a key, and is on that key's shard here. Two tags of one name then always meet.
- **An SDK of 0.3.0** is refused the topic. The node refuses every answer that lists it, whether to a lookup, a creation or a change of retention, and logs why. Until the upgrade is finalized, it does so only where that SDK would move keys.
  One that looked the topic up before the counts met places keys rightly, but nothing in its append says which shards it read. So from version 5 the epoch lane tells the others which topics have rival counts, and they refuse all of its guards on those.

Refusing keys until a topic is settled was rejected: it would stop every new topic in a split, though nearly all have one count.

**Tests.** `testing/sim/tests/sim/shard_counts.rs`, whose seeds give three regions random counts, `a_client_of_0_3_is_refused_a_topic_with_rival_counts`, and mutants 541, 760 to 763, 1200, 1202, 1203 and 1208. Every random seed also checks K1.

**Cost.** Only topics with rival counts pay, but for the lookups of an unsettled topic's members, which wait while the epoch lane fails over.

- At most as many members have work as that divisor. A member may get `Replaced` once, as the shards are regrouped.
- `shard_for` has only this region's entries of a key, for good. `shards_for` has all.
- `try_submit` refuses an unsettled topic from another region's lookup, until its client has looked that up.
- A definition and the catalogue each gain a field that 0.3.0 passes over. At version 5, so does a listing, an append and a lane's state. There are two new changes, and a message to each lane every second while any topic has rival counts.
- `tag_on` with a name that is no key is refused. An SDK of 0.3.0 can neither look such a topic up nor list topics or groups, and is told only that its request is malformed.
  A member of its that joined with the smaller count never learns of the other shards, which wait for a newer member.

**The rest (2027-01-08).** In 0.4.0, a reader of `shard_for` alone did not get other regions' entries of the key. No shard can have them all, and that read was the very request of a reader of one shard.
So `shard_for` now gives [the key itself](226-programs-name-keys.md), which the client turns into all of its shards. The tests are in `testing/sim/tests/sim/topic_keys.rs`, with planted bugs 341.
All else that was left needed a node or an SDK of 0.3.0, which can no longer connect. The refusals of that SDK went too, with their tests and planted bugs 1203 and 1208.

The real 0.3.0 was run against this by hand. Its keys stayed where it had moved them, a count raised before finalizing moved none, its command line was refused as described, and it could still open the data folders.

**Review.** An independent review overdrew an account by reading only `shard_for` ([BUG-620](bug-620-a-guard-rested-on-part-of-a-keys-shards.md)), and made guards miss each other in three more ways
([BUG-621](bug-621-guards-on-a-chosen-shard-missed-each-other.md)). A restore gave tagged entries a second shard ([BUG-622](bug-622-a-restore-gave-tagged-entries-a-second-shard.md)). All three are fixed, the first two at version 4 too.
A group kept each key's order beside an added region with a count of its own, and after an overrule of the epoch lane. No SDK of 0.3.0 was run. The simulator again encodes answers at version 4 as well.

A second review overdrew an account after a restore from a backup that knew of only one count ([BUG-1004](bug-1004-a-topic-from-before-a-restore-placed-keys-wrongly.md)). It added `open_bug_` tests of the keys that 0.3.0 moves, and of its SDK's guards before an upgrade is finalized. It ran no lane that mixes the two releases.
