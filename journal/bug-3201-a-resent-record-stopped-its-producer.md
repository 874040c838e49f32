# BUG-3201: a record that was sent again on purpose stopped its producer

2027-01-09. Severity: medium. Status: **partly fixed**.

**Kind.** Outages and stalls.

**What happens.** Sennit can stop librdkafka's idempotent producer with a fatal error, after any of its records has timed out or been refused for good. That happens if its next record equals one just acknowledged, timestamp included, or if a stored batch's answer was lost, where Kafka would store the batch twice. Nothing acknowledged is lost.

**How to avoid it.** Put an id in each record, and make a new producer after a fatal error.

**How it showed.** An independent test of [BUG-3057](bug-3057-a-renumbered-batch-was-stored-twice.md)'s fix sent one record twice, with a timestamp of its own, and had another refused in between. librdkafka stopped, and Java's producer retried for ever.

**Cause.** The lane took the second record for a renumbered one, though the first had been acknowledged.

**Fix.** A broker tells the lane how far it has answered the producer on the same connection. If that covers every batch, and the client takes yet another epoch after one refusal as Java's does, nothing was renumbered.

**The cost.** A connection remembers up to 4,096 places. Such a twin still stops a client that has changed connections since the first one's answer. It always stops librdkafka. A broker cannot tell those from a renumbered record ([BUG-3057](bug-3057-a-renumbered-batch-was-stored-twice.md)).

**What is left.** An independent test let a record for a deleted topic expire, beside a stream of equal records, and librdkafka was stopped with no fault. 0.5.0 stores them all. A broker sees an answer, and then the same record under a new epoch with no refusal, just as after an answer that came too late. Trusting such an epoch was tried, and stored acknowledged records twice. So the stop stays.

A second try trusted only answers that the broker gave within 3 s. That stored all 1,985 equal records, but with a proxy that delayed the answers, 20 of 21 acknowledged records were stored twice. It takes `socket.max.fails` other than 1, which no request shows.

**Widened on purpose, on 2027-01-10.** Release 0.6.0 also trusted a connection's answers if a final refusal explained the new epoch. That stored records twice, so it is deleted, and this bug is the price of fixing BUG-3057. The two cases are the same on the wire, so any cure for this one brings that one back.

**Tests.** `test_a_later_epoch_may_repeat_an_acknowledged_record_only_if_its_client_persists`. In `testing/reproductions`, this bug's open scripts show the price, and `renumbering/a_resent_record_stops_its_producer.py java` shows that Java's client is spared.
