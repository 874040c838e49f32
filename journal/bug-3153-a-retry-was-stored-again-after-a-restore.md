# BUG-3153: after a restore, a Kafka producer's retry was stored again

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** A review of the documented limits found it by reading.

**Cause.** A restore empties the table of producers, and [BUG-2600](bug-2600-a-recreated-topic-killed-its-producers.md) let the older ones begin at any number. A retry of a batch that the backup held was then new.

**Fix.** A lane refuses every Kafka producer that was born before the restore, with `PRODUCER_FENCED`, as it does an earlier idempotency key. A later epoch does not help, since clients resend their batches under it.

**The cost.** Idempotent producers must be restarted after a restore. A lane's state has a new field.

**What remains.** The SDK's sequenced runs may have any id, so their age is unknown. As documented, a lane does not know their repeats through a restore.

**Test.** `a_kafka_producer_from_before_a_restore_is_refused_under_every_epoch`. No real producer has been run through a restore.
