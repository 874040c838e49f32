# BUG-3133: unread Kafka answers exhausted a node's memory

2027-01-09. Severity: high. Status: **fixed**.

**How it showed.** An independent test of access left the answers of twenty connections unread, and the node passed 3 GiB.

**Cause.** Only the answers to fetches were counted.

**Fix.** A pool of 256 MiB counts what any request grows by as it is decoded, and then its answer. A connection that finds no room is closed. A group, a committed partition or a resource that is named twice is answered once.

**Test.** The last two in `testing/kafka/test_costly_requests.py`.
