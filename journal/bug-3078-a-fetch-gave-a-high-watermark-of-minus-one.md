# BUG-3078: a fetch succeeded with a high watermark of -1

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** In an independent test of Kafka's clients, aiokafka read a topic of 400 partitions up to its high watermarks, and stopped at 7,060 of 8,000 records.

**Cause.** A partition whose cursor was still opening, or waiting for memory, was answered with -1 and no error.

**Fix.** The end is found before the cursor is opened, and a fetch waits for it. If no end has come for 2 s, those partitions get the retriable `REPLICA_NOT_AVAILABLE`, and later fetches do not wait for them.

**Cost.** A connection's first fetch of a partition whose lane is down holds up its other partitions for 2 s.

**Test.** `test_a_backlog_wider_than_the_brokers_memory_is_read_whole_past_consumers_that_have_stalled` and `test_a_dead_lane_holds_up_only_its_own_partitions`.
