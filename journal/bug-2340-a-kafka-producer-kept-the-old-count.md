# BUG-2340: after a raise, a Kafka producer kept the old count for minutes

2027-01-08. Severity: medium. Status: fixed.

**How it showed.** A topic with strict keys went from 2 shards to 8 while a librdkafka producer was idle. Of its next 1,000 records, sent over 10 s, 305 failed with `INVALID_RECORD`. The broker's log blamed its partitioner.

**Cause.** That code does not make a producer ask for metadata, which it otherwise does every five minutes. Only a producer that had a batch in flight at the fence got a code that does.

**Fix.** A connection's first batch with a key that an older count placed gets `NOT_LEADER_OR_FOLLOWER`. Later ones get `INVALID_RECORD`, with the true reason.

**Test.** `test_an_idle_producer_learns_of_a_raise_from_its_first_refusal`.

**What is left.** Batches that were already placed still fail, since Kafka's clients never move a record to another partition. Placing them again in the broker would lose an idempotent producer's sequence, which is kept for each partition.
Always giving the retryable code would block the old partition until the delivery timeout.
