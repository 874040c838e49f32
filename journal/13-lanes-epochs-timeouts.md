# Choosing the number of lanes, the epoch's length and the failure timeout

2027-01-01. Status: in use, but for the number of lanes, which now grows with the region ([133](133-origins-are-staggered.md)). Code: `crates/protocol/src/config.rs`.
The commands are below.

Commit `0eaa3eb`, on a 32-core virtual machine that was also building other things, with the logs in memory. Each cell
has three runs of 6 or 7 s, taken in turn with the other settings'. Times are in milliseconds.

## Lanes

```sh
testing/compare/brief 6 one-region:1000000:lanes={6,12,24,48}
```

| Lanes, on six nodes | Append p50 | Append p99 | CPU-s a million |
|---|---|---|---|
| 6 | 2.6, 3.6, 4.0 | 5.8, 7.0, 12 | 5.0, 5.5, 6.2 |
| 12 | 2.8, 3.7, 4.3 | 6.2, 7.2, 11 | 6.0, 6.0, 6.6 |
| 24 | 2.9, 4.0, 5.1 | 6.3, 7.4, 13 | 6.4, 6.7, 7.2 |
| 48 | 3.4, 4.1, 4.8 | 8.4, 9.5, 21 | 7.5, 7.9, 8.2 |

Each doubling costs about an eighth more CPU, since batches and records halve. So the fewest is the fastest, and the
workloads have one lane for each node. But the number is fixed for good, and a lane is the unit of balance: with one
each, a dead node's whole load lands on one other. **The default stays at 16,** and a region that will grow should have
three or four for each server.

## The epoch

```sh
testing/compare/brief 6 'kestrel:500000:node.tuning.epoch="'{2,10,40}'ms"'
```

| Epoch | Remote delivery p50 | Its p99 | CPU-s a million |
|---|---|---|---|
| 2 ms | 95, 95, 96 | 100, 104, 105 | 22, 23, 23 |
| 10 ms | 102, 103, 113 | 113, 114, 136 | 16, 18, 20 |
| 40 ms | 137, 141, 146 | 169, 170, 182 | 17, 19, 19 |

The link is 75 ms of each. Local appends did not move. An entry waits for its epoch to close and then for one to admit
it, so remote p99 grows by nearly two epochs. **10 ms stays:** a longer one saves nothing, and a shorter one costs a
fifth more CPU for 10 ms.

## The failure timeout

`failover.toml`'s load on six nodes, with the head of the hottest shard frozen for 3 s.

| `failure_timeout` | The longest wait of any append or reader |
|---|---|
| 100 ms | 173, 212, 236 |
| 200 ms | 259, 268, 289 |
| 400 ms | 528, 553, 573 |

No healthy node was replaced at any of them. On one machine, then, a freeze costs the timeout and about 0.1 s. **400 ms
stays,** because [on noisy machines](53-how-long-to-wait.md) even that replaces healthy nodes.
