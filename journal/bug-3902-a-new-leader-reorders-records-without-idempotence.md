# BUG-3902: a change of leader reorders the records of a producer without idempotence

2027-01-09. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** When a partition's leader changes, a Kafka producer without idempotence can have acknowledged records stored out of order, with no error and no retry. That is the default of librdkafka, sarama and kafkajs.

**How to avoid it.** Set `enable.idempotence=true`.

When a partition's leader changes, a Kafka producer without idempotence can have records that were in flight together stored out of order. That takes no error and no retry. librdkafka does it even with `max.in.flight=1`.
Nothing was changed in the server. [The manual](../docs/KAFKA.md#what-differs) lists it as a difference, and tells every producer to set `enable.idempotence=true`.

**How it showed.** An independent test of Kafka's producers added nodes under producers with `retries=0` that asked for metadata twice a second. A few of 250,000 records were out of order, and more under cuts and pauses.

**Cause.** Every broker serves every partition. A client that hears of a new leader sends its next batch there, while the last is still with the old one. Nothing in the two requests says that they are of one producer.

**Remedies.** Each is worse for a producer with default settings, or leaves the bug.

| Remedy | Why not |
|---|---|
| Refuse the batch at a broker that no longer leads, as Kafka does | Every move would fail batches of every such producer, and not only of one that has just asked for metadata. Their retries would be out of order, and with `acks=0` they would be lost. |
| Name a leader that does not move with the lane's head | Most appends would take another hop, and leaders would still change when a node is added or restarted. |
| Hold a connection's first batch until the other brokers are done | They cannot see a request that is still in the client's queue. |
| Refuse at the old leader with a final code, which no client sends again | That keeps the order, but every move would lose records of every such producer. |
| Give each lane a broker id that never changes, and move only its address | Each move would cut connections, and the retries would store duplicates. |

**The attempt that failed.** Kafka's own rule was built: only the leader took such a batch, and the lane refused it if its head had moved. This bug's script then found 501 records out of order, where it had found 63. It was taken out.

**The counts.** `renumbering/leaders_move_under_producers_without_idempotence.py` moves leaders with no fault, behind a proxy that delays requests by up to 30 ms. These are librdkafka's acknowledged records that were out of order, of 9,000 to 12,000 for each setting. Each number is one run on busy cores. The first in a cell is from the attempt, and the others from the check below.

| Producer | Sennit | Sennit with Kafka's rule | Apache Kafka 4.4 |
|---|--:|--:|--:|
| `retries=0`, frequent metadata | 17, 111, 0 | 81 | 12, 0, 0, 0 |
| `max.in.flight=1`, frequent metadata | 0, 1, 1 | 40 | 5, 0, 0, 0 |
| Defaults | 0, 0, 0 | 60 | 482, 1, 0, 0 |

**A second check, on 2027-01-10,** read librdkafka's source and ran the script again.

- `rd_kafka_toppar_producer_serve` waits for the old leader's answers only if the producer is idempotent.
- `rd_kafka_handle_Produce_error` counts no retry for an error that refreshes metadata, unless it is one of transport or storage. So it sends a batch again after `NOT_LEADER_OR_FOLLOWER`, even with `retries=0`.
- So the client puts two batches on two connections, with nothing that orders them. A broker can take the late one, have it sent again, or fail it. The first two reorder it, and the third loses it.
- **"Kafka reorders more" did not hold.** Kafka reordered two records in three runs, counting a fourth setting, and Sennit 248 in two, nearly all in one run and all from producers that ask for metadata twice a second. The two move their leaders by different means, so the counts rank neither. Only Kafka stored records twice, one to three for a setting.

What does hold is that both reorder such records, and that Sennit never reordered a producer with default settings in these runs. Java's client with `retries=0` was not run. It would get an error from Kafka where Sennit reorders.

**The test.** `renumbering/a_move_of_a_lane_reorders_acknowledged_records.py` is still expected to show it.
