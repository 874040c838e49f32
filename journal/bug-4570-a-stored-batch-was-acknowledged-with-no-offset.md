# BUG-4570: a stored batch was acknowledged with no offset

2027-01-10. Severity: low. Status: **fixed**.

**How it showed.** Once in 56 runs of `test_history.py`, just after a trim and a restart of every node, a producer was given the offset -2^32. The record was stored once. That run left no log, and 39 more trims and restarts under 127,000 acknowledgements did not show it again.

**Cause.** A head gives most offsets with its receipts. The broker looks up those of repeats, and of runs whose head could not count another region's entries from memory. It took every failure of that lookup for "stored, offset unknown".

| The lookup meets | Before | Now |
|---|---|---|
| A timeout: a slow disk, a lost connection, or a failover of over 10 s | No offset | It is tried again. |
| A replica that has yet to get the record (`UnknownStamp`) | No offset | The same |
| An outage, or a node that refuses the token or the request | No offset | The same |
| Any of those, until the request's own timeout, or 20 s if that is shorter | No offset | `REQUEST_TIMED_OUT`, so the producer asks again |
| An overrule (`RolledBack`) | **Acknowledged,** though the batch may be lost | `REQUEST_TIMED_OUT` |
| A trim, a loss or a deletion that has taken the batch | No offset | The same |
| A repeat from before its producer's last five runs, or an entry inside the batch | No offset | The same |

**Fix.** `crates/kafka/src/base_offset.rs`. The broker retries, and does not fail the request at once, since a producer without idempotence would then store its batch twice.

**What cannot be known.** An offset is a count of entries, and a trim erases what there was to count. Kafka remembers each producer's last five offsets, but a head does not always know a run's offset when it logs the run: it would have to count other regions' entries first, on the path of every append. Kafka's protocol has the same outcome, as `DUPLICATE_SEQUENCE_NUMBER`.
So which row the one run met is not known. If it was a trim that overtook the lookup, it can recur, and the node's log will say so.

**Tests.** `testing/kafka/test_base_offsets.py` times a lookup out on a slow disk, and retries batches on both sides of a trim. The unit tests of `base_offset.rs` force each other error.
