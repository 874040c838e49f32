# BUG-4000: a stored offset named another record after a restore, or in another region

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** A Kafka consumer that stores its own offset had read 50 records that never reached the bucket. In the restored cluster it skipped 50 of 100 new ones, with no error. Spark skipped 1,000 of 2,000 when it resumed in another region. `Start::Offset` did the same.

**Cause.** An offset was a bare count. A restore gave the lost records' counts to new ones, and each region counts its own order from 0.

**Fix.** Each restore, and each region of a new topic, has [a numbering of its own](600-numberings-of-offsets.md). Any other's offset gets `ForeignOffset`, or `POLICY_VIOLATION` from Kafka's port. Python, HTTP and the command line take no offsets.

**What is left as it was.** Topics from before format 8, and numbered shards, begin at 0 in every region until their next overrule or restore, because users hold their offsets.

**Tests.** `no_other_region_or_restore_takes_an_offset` in the simulator, `testing/kafka/test_numbering.py`, and `restores/a_restore_makes_a_kafka_consumer_skip.py`. The `lifetimes` family checks that no offset of a topic's name stands for two entries, in any region or life of the cluster.
