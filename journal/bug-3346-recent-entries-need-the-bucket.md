# BUG-3346: some reads of recent entries need the bucket

2027-01-09. Severity: medium. Status: **partly fixed**.

**Kind.** Outages and stalls.

**What happens.** While a bucket is down, a Kafka group whose coordinator restarts gets nothing, if the start of the groups' log is evicted.

**How to avoid it.** Restart no node during such an outage.

**How it showed.** An independent test of S3 let the credentials expire, and restarted the nodes in turn.

**Cause, from reading.** A coordinator replays its shard of `_kafka.groups` from the oldest entry, and the search for a time bisects from the first record.

**Fix.** The search for a time now steps back from the end, twice as far each time, so it needs no record that is more than twice as far back as its answer. That takes up to twice the round trips.

**Remedy for the rest,** not tried: never evict the shards of `_kafka.groups`, or have coordinators write their state again before it is evicted.

**Test.** `a_read_from_a_recent_time_needs_no_bucket`, with mutant 3346. For the rest, its scripts in [testing/reproductions](../testing/reproductions/list.txt), which are expected to fail.
