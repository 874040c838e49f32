# BUG-3060: after regions gave a topic different counts, one refused rightly placed keys

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** In an independent test of brokers, two regions created a topic with 4 and 12 shards in a split. The first then refused 35 of a Kafka producer's 60 keys.

**Cause.** `Metadata` gave 12 partitions, but the broker checked keys by its region's own count of 4.

**Fix.** A key may be placed by any count that a lookup may have given. Its readers and groups already take all of those shards, so this costs nothing.

**Test.** `test_keys_are_taken_in_a_region_whose_count_lost_to_a_rivals`.
