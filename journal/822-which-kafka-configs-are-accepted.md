# 822: Which of Kafka's configs and requests are accepted

2027-01-10. Status: built. Code: `crates/kafka/src/topic_configs.rs`, `crates/kafka/src/admin/`.

## The problem

Teams met refused configs and missing requests in their first hour. `max.message.bytes` was refused even at Kafka's default, Quix Streams crashed for want of `retention.ms`, and Debezium wrote nothing, since only `dev` created a topic on its first use.

## Decisions

| Question | Choice | Why not the other |
|---|---|---|
| Where creation on first use is set | The cluster file | A region's settings would need no restart. But they are stored in a record's changes, which cannot gain a field. |
| `max.message.bytes` above `max_entry_bytes` | Refused, with the remedy | To accept it would pass provisioning, and then fail the large records that it was set for. Two of franz-go's tests fail on that limit. |
| `LogAppendTime` | The record is stored with no timestamp, and so shows the log's | The broker's clock would differ between retries, and a lane knows a renumbered record by its checksum (BUG-3057). The price is that an acknowledgement gives no time. |
| A deleted commit | A tombstone with a version | A group's state is a join, so a removal would come back from another region. |
| A fetch's first offset | Found in the background, every 30 s | It takes a search that may read the bucket, and a replay opens its readers again and again. |
| The new consumer protocol | Listed only to librdkafka, and refused | If it is not listed, Java's client fails clearly, but librdkafka looks for a coordinator for ever, in silence. franz-go takes the listing for support. |
| `DescribeQuorum` | Not answered | It describes Kafka's own log of metadata, and tools would take the cluster for one that has that. |

## The clients' own suites

Tests that passed, with `testing/kafka/suites/run`. librdkafka's now runs with four partitions by default, as it assumes, which alone gains ten.

| | 0.6.0 | Now | Apache Kafka |
|---|---|---|---|
| librdkafka | 68 | 81 | 92 |
| franz-go | 22 | 24 | 34 |
| kafka-python | 35 | 46 | 53 |
| kafka-go | 45 | 53 | 60 |
