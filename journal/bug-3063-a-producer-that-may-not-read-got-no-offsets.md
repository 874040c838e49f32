# BUG-3063: a Kafka producer that may not read got no offsets

2027-01-09. Severity: low. Status: fixed.

**How it showed.** In an independent test of access, with 18 lanes and two regions, a token with only `--append` was given the offset -4294967296.

**Cause.** Where a head cannot give an offset, the broker counts the shard's entries. That needed the grant to read, and the broker took the refusal for an unknown offset. Every retry met the same.

**Fix.** A token may count the entries of a shard that it may append to. Its receipts already told it as much, so this costs nothing.

**Test.** `test_a_producer_that_may_not_read_gets_its_offsets`.
