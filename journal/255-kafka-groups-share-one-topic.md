# 255: Kafka's groups share one topic, whose records are a join

2027-01-08. Status: in use. Code: `crates/kafka/src/group/mod.rs`, `crates/kafka/src/group/log.rs`, `crates/client/src/recipes/kafka_groups/stored.rs`.

## The problem

Kafka's clients expect a coordinator that keeps members and commits. A commit must outlast it, must mean the same place in a region that numbers records differently, and must be out of other tokens' reach.
The options below were reasoned about, and only the chosen ones were built.

## Where commits live

| Option | For | Against |
|---|---|---|
| A topic for each group, written with the caller's token | Grants apply by themselves. | Many programs make up a group id at each start. Topics cannot be deleted, and a token may create 1,000. |
| **One topic of 16 shards, written as the node** | Any number of groups | The node had no credential as a client, and the broker must check grants itself. |

The node's client shows the node's certificate, which grants that one topic. Whoever has the certificate can already act as a replica, so nothing new can leak.

The topic is kept for 31 days, and not for ever, since that would stop a bucket from deleting anything once anyone had used a group. So each shard is written again daily, and groups expire after 30 idle days.

## What a record is

Taking the last record in the region's order would need a rule for another region's snapshot, which carries old commits under a new stamp. Instead each commit has a version, which is its claim's term and a Lamport count,
and merging is a join. A snapshot is then the same records again, a half-written one is harmless, and each region trims by itself.

A coordinator tags one record, and guards its writes with the tag. It reads to the end before it answers for an offset, so one that was paused gives no stale answer. Members were at first not stored, which was [BUG-3073](bug-3073-a-new-coordinator-knew-no-members.md).

## Regions

The rule is that of [native groups](230-a-group-works-in-one-region.md). A group is busy until its home logs that it is idle. At first that lapsed by the wall clock, as did its commits ([BUG-3072](bug-3072-one-wrong-clock-erased-kafka-commits.md)).
"Every region" is left out, since a group id for each region does the same.

## What failed

- **A read to the end does not renew a lease.** An idle lane's clock stands still, and a lease needs a bookmark beyond a recent sample of it. So every commit after a pause of 2 s was refused for good.
  A coordinator now appends an empty entry and reads it back, at most twice a second, and only before a write. It does so again after any failed write, since a lane ends its leases
  when its replicas change, and librdkafka used up its retries of a commit within that half second.
- **`COORDINATOR_LOAD_IN_PROGRESS` for a member that must stand by.** Four clients waited out 25 s. sarama gave up, as it does after four such answers. All five go on after `UNKNOWN_MEMBER_ID`, which the broker delays by a second.
- **A new group that worked at once.** Two regions that began it within one trip of each other both got its partitions. It now begins with a proposal, as native groups do.

## Not built

- Fetch does not leave out what another region's bookmark covers, so a move repeats records of partitions that regions wrote concurrently.
- A coordinator was at first its shard's head. Then each move that only evened out load rebalanced its groups, which failed a test of franz-go. It is now chosen by rendezvous hashing over the nodes that hold lanes, which costs a commit one more hop.
- A commit searches for its bookmark from scratch, unless its offset is unchanged.
- No test waits for the daily snapshot or the expiry, and none shows the guard alone refusing an old coordinator's write.
