# 226: Programs name keys, and only the client turns them into shards

2027-01-08. Status: built. Code: `crates/client/src/machine/topic_key.rs`, `crates/client/src/machine/read/scope.rs`.

## The problem

`shard_for` gave a number, which goes stale in two ways. Regions that create a topic with different counts each have a shard for the key ([BUG-341](bug-341-a-raised-count-of-shards-breaks-guards.md)).
And a restore can change a region's count ([BUG-1004](bug-1004-a-topic-from-before-a-restore-placed-keys-wrongly.md)). No server can refuse the stale shard, since a shard's id does not say what chose it.

## The options

| Option | Why not |
|---|---|
| Agree on the count, or give a topic a home region | No topic could be created in a split, and it does nothing for a restore. |
| 1,024 fixed slots for every topic | Smaller chunks and far more state, which every append would pay for. |
| Remove `shard_for` | It breaks every program that follows the documents, though nearly all only pass the result on. |
| **`shard_for` gives the key** | Chosen. Those programs become right as they are, and the others fail clearly. |

None was measured. An append by key takes the client's lock once more than one by shard, as an append to a topic does.

## What the first patch got wrong

- **The key was a `ShardSet`,** which can be compared. `shard_for(a) == shard_for(b)` would have compiled, and meant something else. `TopicKey` has no equality, and Python's raises, since it would otherwise go by identity.
- **Two keys on one shard** were a shard that is named twice. Programs can no longer compare keys, so the client drops the repeat.
- **A bookmark from before the topic settled was refused afterwards.** It is now narrowed. One that has only some of the key's shards, as those of 0.4.0 do, reads the others from their beginning, and so gets what it had missed.
- **A reader of a settled key missed a region that was added with another count.** It now widens to the whole topic when it hears of the region, as a topic's reader does.
- **A trim passed over a key in silence.** It is refused.

A key's reader does not filter by the entry's key, because a transfer between two keys carries only one of them.
