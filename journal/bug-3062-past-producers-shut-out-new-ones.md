# BUG-3062: closed producers kept new ones out of a region, and nothing said why

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** In an independent test of Kafka's clients, 2,621 producers each wrote to 400 partitions and closed. No new idempotent producer could then write for 15 minutes, and `status` was healthy.

**Cause.** A lane needs a row for each producer and shard, but had the limit that suits its table of clients.

**Fix.** The table has its own setting, `remembered_producers`. By default, 16 lanes hold over 10,000 such producers. `status` warns when a table is full.

**Rejected.** To forget a producer sooner would let its retries be stored twice. A closed connection does not show that it has ended.

**The cost.** A full table has four times as many rows as before.

**Tests.** `a_lane_has_room_for_its_share_of_ten_thousand_producers_of_400_shards`, and `a_full_table_forgets_a_producer_after_a_quarter_of_an_hour_and_not_when_a_clock_leaps` for the warning.
