# BUG-3346: some reads of recent entries need the bucket

2027-01-09. Severity: medium. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** While a bucket is down, a Kafka group whose coordinator restarts gets nothing, and a read from a recent time fails, if older history is evicted.

**How to avoid it.** Restart no node during such an outage, and resume from bookmarks.

**How it showed.** An independent test of S3 let the credentials expire, and restarted the nodes in turn.

**Cause, from reading.** A coordinator replays its shard of `_kafka.groups` from the oldest entry, and the search for a time bisects from the first record.

**Remedy.** No fix has been tried.

**Test.** Its scripts in [testing/reproductions](../testing/reproductions/list.txt), which are expected to fail.
