# A broker that gathers its own runs

2027-01-08. Status: built, and not in use. Code: commit 7a1006cc. Its variants are in f4a97a05.

**The problem.** With Kafka's tools, our median is 8 ms and Kafka's 3, and the p99 is 13 against 10 or 11. By reading, a produce does not wait for two intervals.
It waits up to 4 ms for its barrier's turn, and then for the client's margin before the node's group commit.

**The design.** Requests that share a barrier are already a group. So the broker marks every run as synchronous, and the node does not batch for it. While appends are in flight, barriers begin every 1 or 2 ms, by the wall clock.
That also deletes the rule of [401](401-a-producer-at-its-limit-does-not-make-a-node-batch.md). It passes `testing/kafka/check`.

Each figure is one run of a scene of `testing/compare/brokers.py`, on a quiet 32-core machine, with 3 or 4 s measured.

| Scene | In use | Every 1 ms | Every 2 ms | Kafka 4.4 |
|---|--:|--:|--:|--:|
| `light`: median/p99, ms | | 6/14 | 7/15 | |
| `light`: records a core, with compaction running | | 13,900 | 13,500 | |
| `1-partition-fast`: the rate reached | 100,000 | 108,000 | 84,000 | |
| `1-partition-fast`: records a core | 44,000 | 71,000 | 63,000 | |
| `default`: median/p99 | 8/16 | | | 4/15 |
| `default`: records a core, before compaction began | 233,000 | | | 71,000 |
| `tiny-records`: median/p99 | | 5/15 | | |
| `large-records`: median/p99 | | 8/14 | | |

**Why it is not in use.** `light` had a p99 of 13 to 15 in [400](400-a-kafka-replay-in-large-pages.md), so nothing here shows a lower one. But the scene that would decide, `default`, never ran with it.

**Our mistake.** The gaps in the table are runs that timed out. To make records of any size, we had joined the payloads one at a time, which took over a minute before each scene. A slow trial run had shown that, and we blamed the busy machine.

**Replays.** Their profile is flat: no function has over 4%. The broker's thread takes half, the protocol's a quarter, and the disk's a fifth. One idea is untimed: a consumer's socket takes only 128 KiB unsent, so a large answer wakes the broker many times.
Compacting these records later took as much CPU as producing them, 4.6 µs each over three replicas.
