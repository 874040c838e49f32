# 320: A group reads several topics, in classes of shards

2027-01-08. Status: in use. Code: `crates/client/src/machine/group/subscription.rs`.

## The problem

A projection of orders, payments and parcels had to be one plain reader, with no failover. Three groups gave no order between the topics.

## Options

These were reasoned about, and only the last was built.

| Option | Why not, or what it costs |
|---|---|
| A group for each topic, and members that wait for each other's commits | One producer chains every shard, so the members would take turns, at a commit's latency for each step. |
| Demand equal counts of shards, as Kafka Streams does | Regions can give a topic another count later, so the demand cannot be kept. |
| **Classes by the greatest common divisor of all the counts** | It is the rule that rival counts had already. Counts of 8 and 9 give work to one member. |

A plan's one name became a list with commas, which no name can have. So no stored form changed.

Topics from before 0.5 hash keys by CRC-32C, and later ones by murmur2. Equal counts would then put one key with two members, so such a group has one class.

## Tests

`group_topics.rs` chains 600 steps over three topics and two regions, while members join, die and pause and the group moves. One case gives a topic a rival count after the members have begun.
