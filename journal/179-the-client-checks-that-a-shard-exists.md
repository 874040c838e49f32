# The client checks that a topic's shard exists, and a guard covers a key's first shard too

2027-01-02. Status: in use. It follows [105](105-the-catalogue-is-in-the-epoch-lane.md). Code: `expect_shards` in `client/src/topics.rs`, and `shards_of` in
`client/src/recipes/state_machine/mod.rs`. Repeat with `cargo test -p sennit-sim --test topics --test snapshots`.

## An append to a shard that no topic has

It was acknowledged, and no reader of the topic got it. Only the epoch lane has the catalogue. For a lane's head to check, every head would need a copy that is
never behind any client's, or would have to ask, and a failover of the epoch lane would then hold up appends.

So the SDK checks, and HTTP, Python and the command line go through it. A `Topic` is its own proof, and a numbered shard needs none. A topic's shard that is given by
its id costs one lookup in a map, under the lock that the append takes anyway. On a miss the client asks the catalogue. Heads now check too ([192](192-lanes-know-which-topics-exist.md)), but only the SDK can say why.

## Two counts of shards in one region

Another region raised a topic's count from 4 to 12. Two state machines, opened before and after, guarded one key on different shards, and both spent its balance.

| Option | Why not |
|---|---|
| Refuse updates until the topic is settled | A split would stop them. And a region that is added later can raise a count that was settled. |
| Look the count up for each update | It can rise between the lookup and the append |
| Guard every key on shard 0 | One lane would decide everything |

Each region now remembers the count that it first logged, which never changes. An update, or any append with conditions to a topic, goes to its key's shard by that count as well as by its own.
Guards see only their own region, so regions need not agree on it. The two shards differ only in a topic whose count was raised.
