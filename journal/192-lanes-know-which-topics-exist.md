# Each lane knows which topics exist, and never says that one does not

2027-01-02. Status: in use, but [BUG-1082](bug-1082-a-request-for-an-unknown-topic-is-retried-for-ever.md) added a refusal for a shard that every region denies. It follows [179](179-the-client-checks-that-a-shard-exists.md). Code: `protocol/src/lane/head/topics.rs`.
Repeat with `cargo test -p sennit-protocol bad_input`.

## The problem

Only the SDK checked that a shard exists. With `--append all`, a program that spoke the protocol itself appended to 10.8 million made-up shards, and took a node to 1.5 GB.

## The options

These were weighed on paper.

| Option | Why not |
|---|---|
| Limit the shards that each token is first to use | A token may rightly use all ten million that a catalogue can have. A head would need a set of them too. |
| A cache of the catalogue in the head's memory | After a failover, appends would wait for the epoch lane |
| Refuse once the epoch lane denies the shard | The denial must be newer than the append. And the topic may be created later, so a duplicate that outlived the lane's memory of the refusal could be appended. |
| **Each lane logs each topic's count of shards, and an unknown shard waits** | A mistaken program is told to retry for ever. Each entry for a topic costs a lookup. |

## How it works

The epoch lane sends a count to every lane as it commits it, and all of them to a lane's new head. A head that lacks a shard asks, so a lost message costs only a round trip.
No outcome rests on a lane's not knowing a topic. So its copy may be behind, which [179](179-the-client-checks-that-a-shard-exists.md) had taken for the obstacle.

An atomic append is checked by its coordinator, before any lane reserves anything. A trim needs only its topic to exist, since the SDK names all 1,024 shards of one that is not settled.
