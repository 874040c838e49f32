# BUG-3744: a full region gives a Kafka group nothing

2027-01-09. Severity: low. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** While a region refuses appends for lack of room, a Kafka consumer that joins a group gets no records.

**How to avoid it.** Free some space, or have the consumer assign its partitions.

**How it showed.** An independent test of full disks filled a region's share in a split. 0.5.0 does the same.

**The likely cause.** The coordinator tells a member nothing that `_kafka.groups` lacks, and its appends are refused like any other. It has not been traced, and no fix has been tried.

**The test.** `a_full_region_gives_a_kafka_group_nothing.py` is expected to fail.
