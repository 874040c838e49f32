# A producer at its limit in flight does not make a node batch

2027-01-08. Status: in use. Code: `crates/kafka/src/in_flight.rs`, `Append::is_synchronous`.

**The problem.** One Java producer could send one partition only 61,000 records a second. It has five batches of 16 KiB in flight, and each five took one or two intervals of 4 ms.

A node already declines to batch for a few clients that wait for each answer. It cannot see that behind a broker, so the broker marks such runs. Waking a node that is batching for others was not built: it would add fsyncs for everyone.

Records a second for each core, with the p99 in ms, from `testing/compare/brokers.py --warm-up 4 --seconds 4` on a quiet 32-core machine with ext4. A star means that compaction was seen to run, and its cores are left out.

| Scene | 9f7b245e | da12794e, two or three runs | Kafka 4.4 | With fsync |
|---|--:|--:|--:|--:|
| `1-partition-fast`: the rate reached | 61,000 | 130,000 to 143,000 | 64,000 | 24,000 |
| `1-partition` | 54,000* (24) | 36,000* (9 to 12) | 55,000 (19) | behind |
| `default` | 241,000 (19) | 123,000 to 126,000 (12 to 14) | 81,000 (23) | behind |
| `light` | 42,000 (13) | 39,000 to 40,000 (14 to 15) | 26,000 (13) | 16,000 (67) |
| `large-batches` | 458,000 (19) | 301,000 to 483,000 (20 to 22) | 399,000 (14) | 356,000 (953) |
| `1-waiting`: the rate reached | 711 (4.9) | 524 to 544 (5.9 to 6.5) | 589 (7.3) | 309 (8.8) |
| `300-waiting` | 6,100* (15) | 6,100 to 6,300* (14 to 15) | 2,100 (7.2) | behind |

**The first rule was too wide.** da12794e marked every producer that reached five requests. That doubled the cost of `default`, whose producers kept up anyway, since a wait gives each request more batches.
So now a connection's last 64 batches must also have gone to one partition. That rule was timed only on a busy machine. There the log's threads woke 1,300 times a second for 12 partitions, and not 3,400, and one partition still reached 121,000.
One partition at 50,000 a second still pays half as much CPU again, for half the p99.

`1-waiting` is never marked. Compaction ran during its slower runs and not during the faster, which may be the whole difference.

## Why targets are still missed

- **Compaction.** "One partition takes half of Kafka's rate for each core" was a misreading. That scene begins as the warm-up's segments turn 20 s old, and compacting them took 1.7 to 1.9 cores, beside 0.9 for the scene.
  These records are JSON, so each replica compresses them and reads them back. Kafka stores them as they came. A scene of eight seconds pays for earlier ones and never for itself, so a long run would cost more than the table says.
- **Large batches.** A million records a second took 1.04 cores for the protocol, 0.49 for the log and 0.50 for the broker. Twice a Kafka that fsyncs would be 1.4 in all, so even a free broker would miss. That Kafka has a p99 of a second.
- **The p99 at a light load.** The median is 7 ms and Kafka's 5, most of it the producer's own `linger.ms`. The difference is the wait for the group commit: where that was skipped, medians fell by 3 to 4 ms, for 1.5 to 2 times the CPU. So both targets cannot hold there at once.
