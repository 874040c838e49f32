# One barrier for each interval, and one request for each node

2027-01-08. Status: in use. Code: `crates/client/src/machine/barrier.rs`, `crates/protocol/src/lane/clocks.rs`.

**The problem.** Each broker ran barriers back to back. Each asked 16 heads, and each head asked its followers. So engines woke thousands of times a second, for appends that then waited for the group commit anyway.

One connection with five small requests in flight, on three nodes that shared four busy cores, with tmpfs:

| Step | Requests a second | Median, ms | Engines' wake-ups for each request |
|---|--:|--:|--:|
| Barriers back to back, with the fixed interval | 790 | 5.3 | 7.6 |
| One barrier an interval, just before appends are due | 608 | 8.2 | 7.3 |
| And `Clocks`: the client asks every member itself, once for each node | 699 to 884 | 4.4 to 7.8 | 4.6 to 6.1 |
| And a timer that counts microseconds | 1,208 to 1,219 | 4.0 | 3.9 |

Pacing alone made that case worse. Tokio's timer can be 2 ms late, so about half of the barriers missed their group commit. Beginning earlier would leave out the requests that follow the last receipts.

`testing/compare/brokers.py --warm-up 4 --seconds 4`, on a quiet 32-core machine with ext4, gave these records a second for each core, with the p99 in ms. [Entry 400](400-a-kafka-replay-in-large-pages.md#every-scene-beside-kafka) has the other scenes, and Kafka's figures.

| Scene | 38cc8214 | 70d35e46 |
|---|--:|--:|
| `light` | 29,800 (11) | 38,800 (13) |
| `8-consumers` | 16,200 (28) | 47,800 (23) |
| `default` | 110,300 (14) | 230,300 and 233,400 (19) |

The later commit also has the fixed interval, [shared windows](311-consumers-share-a-window.md), records encoded in place, and answers that share a write. Those last two were not measured alone.
So CPU halved, and the p99 of `default` rose by 5 ms. A request waits for its barrier's turn, and then for the group commit.

The broker still has one thread, which carried each node's third of a million records a second. A higher rate was not tried.
