# Every request at its largest

2027-01-09. Status: a measurement.

`testing/reproductions/access/every_request_at_its_largest.py` finds the largest form of each request that a node takes, to within a fifth. It then sends that on 32 connections for 1.5 s, and reads no answer.
It does so with a token that has no grants, and with one that has some. A third token appends through the same node, over HTTP and as a Kafka producer. A node that passes 3 GiB is killed.

Three nodes and the script shared two cores. So the waits are longer than a real server's would be.

| Port | Code | Peak memory | The other token's longest wait |
|---|---|--:|--:|
| Native | c2456e7c | 747 MiB | 1.0 s |
| HTTP | c2456e7c | 1,359 MiB | 3.2 s |
| Kafka: Produce, Fetch and ListOffsets | c2456e7c | 1,690 MiB | 4.9 s |
| Kafka: the rest | With BUG-3800's fix, which was later undone for Kafka | 996 MiB | 4.3 s |

No node died, and no append failed. The waits showed two bugs, [3800](bug-3800-a-tokens-connections-held-a-gateways-thread.md) and 3801.
The first one's fix cut the waits beside `/v1/append`'s long queries from between 1.1 and 3.2 s to at most 0.8.

## What it leaves

- 16,384 one-record batches in each of 32 connections' requests took 1.1 GiB. Each batch costs about eight times what the pool charges for it. Charging more would close the connections of producers with thousands of partitions.
- Kafka's administration takes a request's topics in turn, so one with thousands has no answer in 10 s. The search then stops short of the largest size. Only that token waited.
- A member's requests over HTTP name no real member, and long bookmarks and contexts are not valid ones. SASL's requests are left to `testing/kafka/test_limits.py`.
- The ports are flooded in turn. Their pools are separate, and add up to over 2 GiB, so all three at once may pass 3 GiB.

## A wrong guess

The first probe of the native port asked for the topics, and five times had no answer in 20 s. Only the epoch lane's head gives those, and a token also pays for its last flood of reads. It now asks for a report.
