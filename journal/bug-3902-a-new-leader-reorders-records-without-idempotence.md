# BUG-3902: a change of leader reorders the records of a producer without idempotence

2027-01-09. Severity: critical. Status: **partly fixed**.

**Kind.** Lost data and wrong answers.

**What happens.** If the idempotence of Java's producer is turned off, as `acks=1` does, a change of a partition's leader can store its acknowledged records out of order, with no error and no retry.

**How to avoid it.** Keep its default, or set `max.in.flight.requests.per.connection=1`.

**How it showed.** An independent test of Kafka's producers added nodes under librdkafka's, which had `retries=0` and asked for metadata twice a second. A few of 250,000 records were out of order, and more under cuts and pauses.

**Cause.** Every broker serves every partition, and the leader was the shard's head, which moves. A client that hears of a new leader sends its next batch there, while the last is still with the old one. Nothing in the two requests says that they are of one producer.

**Fix.** Every client that would do so with its default settings is given [a leader that changes only when its node stops](980-a-leader-that-lasts.md). That entry has the options, and the costs.

**What is left.** Java's client is still sent to the heads. To give it lasting leaders is one line, but every default producer and consumer would then pay the hop, and gain nothing from added nodes.
As in Kafka, a batch that any such producer sends again after a failure can land behind later ones.

**With other features.** An added lane takes its parent's broker. A raise adds shards to lanes that have one. A restore or a new region begins a table of its own. Trims, erasures, overrules and quotas change no broker. The choice needs no other region, and a node with a full disk keeps its clients.

**The attempt that failed.** Kafka's own rule was built: only the leader took such a batch, and the lane refused it if its head had moved. This bug's script then found 501 records out of order, where it had found 63.
librdkafka sends a batch again after `NOT_LEADER_OR_FOLLOWER`, even with `retries=0`. The bug was then closed as the client's, on the claim that Kafka reorders more. That did not hold.

**The counts.** `renumbering/leaders_move_under_producers_without_idempotence.py` moves heads with no fault, behind a proxy that delays requests by up to 30 ms. These are librdkafka's acknowledged records that were out of order, of 9,000 to 12,000 for each setting. Each number is one run on busy cores.

| Producer | Before | With Kafka's rule | Now | Apache Kafka 4.4 |
|---|--:|--:|--:|--:|
| `retries=0`, frequent metadata | 17, 111, 0 | 81 | 0 | 12, 0, 0, 0 |
| `max.in.flight=1`, frequent metadata | 0, 1, 1 | 40 | 0 | 5, 0, 0, 0 |
| Defaults | 0, 0, 0 | 60 | 0 | 482, 1, 0, 0 |

**Tests.** `test_a_leader_changes_only_when_its_node_stops`, mutant 3902, and `renumbering/a_move_of_a_lane_reorders_acknowledged_records.py`. `renumbering/a_move_of_a_lane_reorders_javas_records_without_idempotence.py` is listed as `open`.
