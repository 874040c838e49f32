# BUG-3632: a producer whose broker's clock was fast outlived a restore, and its retry was stored again

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** An independent test of restores ran one broker's clock an hour fast. With the restoring machine's clock fast instead, every new producer was refused.

**Cause.** [BUG-3153's fix](bug-3153-a-retry-was-stored-again-after-a-restore.md) compared the time in a producer's id with the time of the restore.

**Fix.** A restore writes the cluster's count of restores into the map and into each lane. Brokers put that count, modulo three, in the top bits of each id, and a lane refuses any other. No clock is compared.

**Cost.** The map gains a field in format 7. A broker issues no id before it knows its region's lanes. A producer that was idle through three restores passes for a new one.

**Tests.** `a_kafka_producer_from_before_a_restore_is_refused_under_every_epoch`, and `after_each_restore_a_lane_takes_only_the_ids_that_gateways_now_issue`.
