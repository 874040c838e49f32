# BUG-3902: a change of leader reorders the records of a producer without idempotence

2027-01-09. Severity: medium. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** When a partition's leader changes, a Kafka producer without idempotence can have records that were in flight together stored out of order. That takes no error and no retry. librdkafka does it even with `max.in.flight=1`.

**How to avoid it.** Set `enable.idempotence=true`.

**How it showed.** An independent test of Kafka's producers added nodes under producers with `retries=0` that asked for metadata twice a second. A few of 250,000 records were out of order, and more under cuts and pauses.

**Cause.** Every broker serves every partition. A client that hears of a new leader sends its next batch there, while the last is still with the old one. Nothing in the two requests says that they are of one producer.

**Remedies.** None was built, since each is worse for a producer with default settings.

| Remedy | Why not |
|---|---|
| Refuse the batch at a broker that no longer leads, as Kafka does | Every move would fail batches of every such producer, and not only of one that has just asked for metadata. Their retries would be out of order, and with `acks=0` they would be lost. |
| Name a leader that does not move with the lane's head | Most appends would take another hop, and leaders would still change when a node is added or restarted. |
| Hold a connection's first batch until the other brokers are done | They cannot see a request that is still in the client's queue. |

**The test.** `renumbering/a_move_of_a_lane_reorders_acknowledged_records.py` is expected to fail.
