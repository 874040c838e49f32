# 541: What each Kafka client does with the codes of other requests than Produce

2027-01-09. Status: a review. Code: `crates/kafka/src/failure.rs`, `crates/kafka/src/group/offsets.rs`, `crates/kafka/src/list_offsets.rs`.

## The problem

One table turns a reader's errors into codes for every request. A code that is safe in a fetch can mean something else elsewhere.

## What consumers do

A patched broker gave one code for 8 s, to a member of a group in each of seven clients. Each had a commit, except in the rows of `ListOffsets`. Clients that a row does not name went on from the right offset.

| Request | Code | When Sennit gave it | Report an error | Unsafe |
|---|---|---|---|---|
| Fetch | `NOT_LEADER_OR_FOLLOWER`, `REPLICA_NOT_AVAILABLE`, `KAFKA_STORAGE_ERROR` | An outage, a slow lane, or too many open partitions | | |
| Fetch | `CORRUPT_MESSAGE` | Lost records | librdkafka, Java, kafka-python | |
| Fetch | `UNSUPPORTED_FOR_MESSAGE_FORMAT` | Entries from 0.4.0 | All but sarama and aiokafka | |
| ListOffsets | `NOT_LEADER_OR_FOLLOWER`, `LEADER_NOT_AVAILABLE`, `CORRUPT_MESSAGE` | An outage, or lost records | | |
| ListOffsets | `UNSUPPORTED_FOR_MESSAGE_FORMAT` | Entries from 0.4.0, until BUG-3702 | librdkafka, franz-go, kafkajs | Java, kafka-python and aiokafka stall in silence. |
| ListOffsets | `UNKNOWN_SERVER_ERROR` | Those, since then | librdkafka, franz-go, kafkajs | |
| Metadata | `LEADER_NOT_AVAILABLE` | An outage, or a merged topic that has yet to settle | librdkafka, sarama | |
| OffsetFetch | `COORDINATOR_LOAD_IN_PROGRESS` | An outage | sarama | |
| OffsetFetch | `NOT_COORDINATOR` | An outage, until BUG-3703 | librdkafka, sarama | |
| OffsetFetch | `UNKNOWN_TOPIC_OR_PARTITION`, for the whole request | One deleted topic, until BUG-3703 | librdkafka, sarama | aiokafka ignores its commit. |
| OffsetFetch | `TOPIC_AUTHORIZATION_FAILED`, for the whole request | One topic that is not granted, until BUG-3703 | All | |
| OffsetFetch | `CORRUPT_MESSAGE` | Another region's commit, among lost records | sarama, kafka-python, aiokafka | |
| OffsetCommit | `COORDINATOR_LOAD_IN_PROGRESS` | An outage, or a group that works elsewhere | | |
| OffsetCommit | `CORRUPT_MESSAGE` | An offset beside lost records, until BUG-3704 | franz-go, kafka-python, aiokafka | |

sarama's errors are inferred: its driver stops in silence at the first one. Some drivers commit only as they close, and do not show whether that failed.

## The rest, from reading

| Request | Codes that Kafka would not give there | Why they are safe |
|---|---|---|
| Those of members | `NOT_COORDINATOR` for any failed write, and `UNKNOWN_MEMBER_ID` to a standby | A member finds the coordinator, or joins again. See BUG-3700 for how soon they give up. |
| JoinGroup, OffsetCommit | `GROUP_MAX_SIZE_REACHED` for a full shard of groups | It is a final error, and nothing was stored. |
| Changes of topics and configs | `LEADER_NOT_AVAILABLE` where Kafka times out | Both are passing errors, after which the change may have been made. |
| DeleteRecords | `POLICY_VIOLATION` for a repartition topic | Nothing was deleted. |
| FindCoordinator, InitProducerId | `TRANSACTIONAL_ID_AUTHORIZATION_FAILED` | It stops a transactional producer before it sends. |
