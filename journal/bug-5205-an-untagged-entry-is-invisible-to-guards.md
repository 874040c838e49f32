# BUG-5205: an untagged entry is invisible to guards

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of the SDKs appended Ann's withdrawal by key, with no tag, while a state machine's update decided on another. Both passed, and her balance was -100. A named writer, which cannot tag, did the same.

**Cause.** Only a conditional append's own names became tags.

**Fix.** On a topic's shard that has tags or guards, an entry's keys count as tags (A9). [`guarded_shards.rs`](../crates/protocol/src/lane/log/guarded_shards.rs) has the rules.

- A head watches a shard from the first tag or guard that it meets there. A guard that has not read the entry which was then the newest is stale.
- It hashes the keys of that shard's batched entries into a table in its own memory. A batch waits while a reservation guards one of its keys, and later guards wait behind it.
- An atomic append gets its keys as tags from its coordinator, once a lane that watches one of its shards has asked. It then locks like any other.
- A key that an entry guards and does not tag is left out. Otherwise a fence on a key could not be pipelined.

| Option | Why not |
|---|---|
| Clients tag every key | Every keyed append would take the atomic path, and Kafka's and HTTP's batches could not. |
| Log each key in the lane's table of tags, and which shards are guarded | It replicates 20 bytes for each entry, lets a busy shard push out the tags of groups' logs, and needs answers for restores and overrules. It would spare guards only one stale answer after a failover. |
| Refuse untagged appends to a guarded shard | One guard would stop a topic's producers. |

**With other features.** Nothing is stored, so a failover, a restore and an overrule each begin with no watch, which is safe. In growth the parent tells its child each shard's newest entry, since the child's totals begin anew. After a raise a guard must already have passed the fence.
Trims, erasures and quotas do not touch it, and other regions' entries count no more than before. Groups' logs and snapshots' indexes are never watched. On a lax topic, a key counts only on the shard that its entry went to.
A batch waits only for a reservation in its own region. If that reservation's coordinator is down or full, the wait ends as any queued append's does: by the abort, or by a retry.

**Cost.** After a failover, each guard in flight on a topic is stale once if its shard has an entry that it has not read. An untagged atomic append to a guarded shard costs what a tagged one does, and each coordinator's first costs another round. Such an entry may name 256 keys.

A development build on four shared cores took 300,000 entries of 100 bytes from Python, each with a key of its own, on a plain shard and a guarded one of the same lane, in turn. The machine was busy, and more so in the last two rounds.
The first two suggest 2 to 3 µs more for each entry in that build. An optimised build takes [under 0.8 µs for a key](960-where-the-fleets-time-goes.md#what-three-recent-fixes-cost).

| Nodes' CPU for each entry | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Plain | 20.6 µs | 18.9 | 33.3 | 26.2 |
| Guarded | 22.8 µs | 22.2 | 28.2 | 33.6 |

**Test.** `guarded_keys`, whose storm checks promise 11 for keys through crashes and growth, and [`sdk/an_untagged_entry_lets_an_update_overdraw.py`](../testing/reproductions/sdk/an_untagged_entry_lets_an_update_overdraw.py).
