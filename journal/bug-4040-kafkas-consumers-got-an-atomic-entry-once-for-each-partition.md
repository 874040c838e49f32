# BUG-4040: Kafka's consumers got an atomic entry once for each partition, unmarked

2027-01-10. Severity: critical. Status: fixed.

**How it showed.** A Kafka Streams view of balances counted each transfer twice, with no error.

**Cause.** Each partition gave its copy of the entry as a plain record, with the entry's key. Nothing tied the copies together.

**Fix.** In each topic one copy is primary, and only that has the key. A header marks every copy, and a merged topic gives only the primaries. [Entry 610](610-one-copy-of-an-atomic-entry-is-primary.md) has the design.

**Cost.** A consumer that took the key from another copy now gets null there.

**Tests.** `testing/kafka/test_atomic.py`, whose tests all fail on 0.6.0. Planted 4040.
